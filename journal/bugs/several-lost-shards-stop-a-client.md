# Several lost shards still stop a Go client's calls to healthy ones

**Found** by a model, with two of six real members dead. This is open.

**Cause.** One lost shard can take 14,336 of a session's 16,384 calls, and each further one 256 of the 1,536 that are kept for overtaking.

**Not tried.** Dividing that reserve by the number of shards.

**Test.** `TestSeveralLostShardsLeaveRoomForAHealthyOne` is the expected failure.
