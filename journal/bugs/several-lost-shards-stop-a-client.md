# Several lost shards stopped a Go client's calls to healthy ones

**Found** by a model, with two of six real members dead.

**Cause.** One lost shard could take 14,336 of a session's 16,384 calls, and each further one 256 of the 1,536 that were kept for overtaking. Bytes ran out likewise.

**Fix.** A node reads 256 more calls and 128 KiB more for each shard, and the client uses that room only for that shard.

**Rejected.** Dividing the old reserve by the number of shards, which leaves each of 64 shards 12 calls.

**Cost.** With 64 shards a session may hold twice as many calls at a node. A node of an earlier release stops reading at its old limit, as before; the client then tries the next node.
Calls over 128 KiB still share 4 MiB, since a reserve for the largest call of every shard would be 128 MiB a session.

**Tests.** `TestSeveralLostShardsLeaveRoomForAHealthyOne` and `TestASessionIsReadWhileEachShardIsWithinItsReserve`.
