# A replica whose shard time has jumped is never compared (open)

**Found by** a model that flipped a high bit of that time in the heap of a real follower.

**How it showed.** Status was clean for a minute. Once that member led, every replica's time jumped by 99 days. No early delete or lost pin was seen.

**Cause.** It takes no checkpoint until the log's time passes its own, and the audit leaves out a replica that shares none with the leader.

**Not tried.** Comparing the times of replicas that have applied the same entries.

**Test.** `TestKnownBugAReplicaWhoseTimeHasJumpedIsNeverCompared`.
