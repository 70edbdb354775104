# An override was barely checked on a member without shard 0

**Found** by a model, with six real members. A rehearsal on a copy of the fourth was accepted beside the running original, and deleted its files. So was an override from a disk that had missed a move of the store, which left tables that named deleted files.

**Cause.** [Both checks](override-went-back-to-the-old-store.md) were skipped unless shard 0 was among the survivors, and the rest looked in the store that the old disks named.

**Fix.** The note of a move is always looked for. Stamps of a shard 0 that the node cannot reach count as another cluster's. If any shard serves, the disks are compared with the store of its settings.

**Test.** `TestAnOverrideOfAnotherShardThanTheFirstIsCheckedAlike`.

**Cost.** Such an override waits 9 s while shard 0 is down too.
