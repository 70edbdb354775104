# A partly copied cluster deleted the original's files

**Found** by a model, on real processes, by rehearsing on `cp -a` copies of a stopped cluster.

**How it showed.** With two folders copied and a third member empty, the shards that the empty one led deleted live files, while status said that deleting had stopped. With nine members, so did a shard whose three started long before the rest.

**Cause.** [Only a node that was itself a copy watched](copy-of-a-cluster-deletes-its-files.md), and only for the shards that it led. It also counted copies among all members, so silent or empty ones outvoted a shard that was wholly copied.

**Fix.** Every replica watches after a start, whether or not it leads, and counts its own shard's seats. The shard is stopped if half of them are copies, or if one is and most have not said within 10 s that they are originals.

**Cost.** With one replica, moving a single member's folder by copying now needs `--accept-store`. After a cold start, each node asks the others for their status until most of its shards' replicas have answered.

**Tests.** `TestTheShardsThatAnEmptyMemberLeadsInACopyWaitForAnOperator`, `TestACopyOfOneShardsMembersWaitsForAnOperator` and `TestOnlyAShardsOwnMembersThatAnswerCountAsOriginals`.
