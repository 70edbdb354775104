# A split strands a grant (open)

**Found by** a model, on real processes.

**How it shows.** Five members with three replicas split two against three. A job that was granted just then started 10.3 s late, in 3 runs of 3.

**Cause**, from reading. The grant commits, but its door never hears of it. That door still serves other shards, so the client stays, and copies its poll to the other side without declining it.

**No fix was tried.** The client could decline the poll through the other side. But a door answers a decline only once every shard has, which cannot happen during a split.

**Test.** `TestKnownBugASplitStrandsAGrantThatIsOnItsWay`.
