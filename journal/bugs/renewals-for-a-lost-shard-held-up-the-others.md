# A Go client's renewals for a lost shard held up its other calls

**Found by** a model that tried to break [the fix for commits](calls-for-a-lost-shard-held-up-the-others.md) on real processes.

**How it showed.** With 9,000 ingests committing to a lost shard, the same client's ingests into a healthy one timed out after 10 s.

**Cause.** Each waiting ingest also has a renewal waiting. The client sent any number of those, and a node stops reading a session at 16,384 unanswered calls of any kind.
The earlier tests had commits with no leases.

**Fix.** At most 6,144 renewals are unanswered. Beyond that, those of other shards overtake as their commits do.

**Cost.** While a lost shard holds that many, each other shard gets 2,560 renewals a second from that client.

**Test.** `TestALostShardsRenewalsLeaveRoomForOtherShards`.
