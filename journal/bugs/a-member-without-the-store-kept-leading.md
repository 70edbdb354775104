# A member that could not reach the store kept leading

**Found by** a model that tested the unchanged programs.

**How it showed.** One of three restarted with a wrong secret. Its shards saved nothing, though their other replicas could have.

**Cause.** The balancer knew nothing of the store.

**Fix.** Once a shard's link is overdue, each of its members lists the store every second. One that fails is given no shard, and after 4 s its own go to members that do not.

**Cost.** Such a shard saves nothing for about 15 s. A member that can list but not write still leads, and a paused balancer moves nothing.

**Still open.** When one member's requests hung, its shards saved nothing for 22 s, against the 10 s of promise 1. The timers add up to about that: 7 s until a link is overdue, up to 4 s to probe and report, 6 s of patience, and 4 s to move eight shards.
No fix was tried. It would take probing before any link is late, and less patience, which would move leaders at each outage of the whole store. `TestKnownBugAMemberThatAloneLacksTheStoreLeadsForTooLong`.

**Test.** `TestAMemberThatAloneLacksTheStoreLeadsNothing`.
