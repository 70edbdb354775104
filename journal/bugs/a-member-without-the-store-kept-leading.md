# A member that could not reach the store kept leading

**Found by** a model that tested the unchanged programs.

**How it showed.** One of three restarted with a wrong secret. Its shards saved nothing, though their other replicas could have.

**Cause.** The balancer knew nothing of the store.

**Fix.** Once a shard's link is overdue, each of its members lists the store every second. One that fails is given no shard, and after 4 s its own go to members that do not.

**Cost.** Such a shard saves nothing for about 15 s. A member that can list but not write still leads, and a paused balancer moves nothing.

**Test.** `TestAMemberThatAloneLacksTheStoreLeadsNothing`.
