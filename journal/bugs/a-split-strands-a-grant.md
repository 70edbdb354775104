# A split stranded a grant

**Found by** a model, on real processes.

**How it showed.** Five members with three replicas split two against three. A job that was granted just then started 10.3 s late, in 3 runs of 3.

**Cause.** The grant commits, but its door never hears of it. That door still serves other shards, so the client stays, and copied its poll to the other side without declining it.

**Fix.** When a shard comes to be reached only through another node, the client declines its waiting polls on every side, and polls anew. It also repeats its latest earlier declines there.
This was first thought impossible, because a door answers a decline only once every shard has. But a door already leaves out the shards that it cannot reach.

**Cost.** One more round of polls at each split.

**Test.** `TestAPollFromBeforeASplitIsDeclinedOnTheOtherSide`. Four splits of real processes under the lab's workers did not show the bug even without the fix, so only that test shows the fix.
