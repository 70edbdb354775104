# After a cold start, shards saved nothing for up to a minute

**Found by** a model, on the real programs. A power cut took shard 0's disks. The other shards acknowledged rows, and the restore 30 s later lacked them. A failover also took the wait past 10 s.

**Cause.** They waited a minute for shard 0 to end its watch for another copy, and each new leader began that watch again.

**Fix.** The others watch shard 0's chain themselves, and go on a second after it would have, unless they see its old turn go on. Shard 0 counts from when its replica started, or last failed to read the store.

**Cost.** A stale copy of a stopped cluster, whose shard 0 is down, can take an idle shard's chain after 8 s. The original then needs a takeover.

**Tests.** `TestAfterAColdStartAShardSavesItsLogThoughShardZeroIsDown` and `TestAFailoverDoesNotBeginTheWatchAgain`.
