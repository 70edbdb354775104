# The end of a backup starved the writers of a store that throttles

**Found** by a model.

**How it showed.** A store allowed 500 writes a second, and counted each deleted key as one. When a backup of 40,000 merged files ended, it refused 85 to 90% of the writers' requests for a minute. After a drop it did so for 20 s.

**Cause.** Deletes keep pace with merges, and took that pace from the times in the records of garbage. A backup's files all become garbage at once, so they seemed to come from thousands of merges a second. And each shard came down from whole pages by only 40% at each refusal.

**Fix.** The pace comes from the shard's own count of merged files, at the time of the records or now. The first refusals bring deletes straight down to that pace.

**Test.** `TestOnlyMergesSetTheRateThatDeletesKeep` and `TestTheFirstRefusalsOfWholePagesBringDeletesDownToTheirLeastRate`. On real processes no append then failed, and the slowest took 8 s.

**Cost.** After a passing refusal, a backlog takes about 10 s to regain its speed. A new leader knows only of the merges that it has seen.
