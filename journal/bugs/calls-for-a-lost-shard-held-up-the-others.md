# A client's calls for a lost shard held up its others

**Found by** a model that compared the manual with the brief.

**How it showed.** With 8,192 calls or 8 MiB unanswered, a Go client sent nothing but renewals, also to healthy shards.

**Cause.** A session has one queue and one limit.

**Fix.** While it is at the limit, each tick lets polls pass the queue, and calls of any shard that is owed under 128 calls and 128 KiB. They may take half as much again as the limit, which a node still reads.

**Rejected.** A fixed share for each shard, which would slow a writer that is busy in one.

**Cost.** A pass over the queue every 50 ms, only at the limit. Several lost shards with calls of megabytes can still use up the extra 4 MiB.

**Tests.** `TestResultsThatWaitForALostShardHoldUpNoOthers`, `TestALostShardsWaitingCallsStayInTheClientWhileOthersPass`.
