# A member that could not reach the store kept leading

**Found by** a model that tested the unchanged programs.

**How it showed.** One of three restarted with a wrong secret. Its shards saved nothing, though their other replicas could have.

**Cause.** The balancer knew nothing of the store.

**Fix.** Once a shard's link is overdue, each of its members lists the store every second. One that fails is given no shard, and after 4 s its own go to members that do not.

**That was too slow.** Its shards still saved nothing for 17 to 22 s, against the 10 s of promise 1. The timers added up: 7 s until a link was overdue, up to 4 s to probe and report, 6 s of patience, and 4 s to move eight shards, three at a time.
The patience was there to let the others say that they lacked the store too, so that an outage for all moved no leader.

**The second fix** replaces patience by proof. Each member reports when the store last served it. If that was a second or more after another began to wait, the store is not down for all.
The waiting member then gives all its shards away itself, as soon as it has waited for 2 s. Probes begin 750 ms after a link falls due, in place of 2 to 3 s.

On real processes with 24 shards, a proxy held or refused one member's requests. Each figure is the age of the oldest unsaved commit, in one run.

| | Requests hang | Requests are refused |
| --- | --- | --- |
| Before | 19.3 s | 17.2 s |
| With the proof, while shard 0's leader decided | 10.0 s | 10.0 s |
| And the member decides for itself | 9.2 s | 9.1 s |

In three later runs that alternated with be3313b1, with requests that hung, it was 8.2 to 9.1 s against 19.4 to 20.3. When all three lost the store, no leader moved.

**Cost.** A member that is served three times as slowly as another, and waits 2 s, gives up its shards 4 to 8 s sooner than it did. A store that needs over 750 ms for a link is probed, with three requests a second from each member. A paused balancer still moves nothing.

**Tests.** `TestAMemberThatAloneLacksTheStoreLeadsNothing`, `TestAMemberThatLacksAStoreWhichServesTheOthersGivesUpItsShardsAtOnce` and `TestNoLeaderMovesAsTheStoreGoesDownForAll`.
