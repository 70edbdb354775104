# A copy of the data folders deleted the original's files

**Found** by models: in the history, and then on real processes, by rehearsing an upgrade and an override on copies.

**How it showed.** Stamps stop a copy only if its original goes on stamping. A copy deleted live files a minute after its start if the original was stopped, or ran the first release, which writes none.
An override on a copy of one folder began a new series of stamps, so it was the original that stopped.

**Fix.** A data folder has a file that records its own time of birth, which no copying tool keeps. For an earlier release's folder, a file that was changed before it was made gives the copy away.
If [most of a shard's replicas](partly-copied-cluster.md) are on copies at a cold start, it logs a trouble that only `--accept-store` ends. An override is refused if the store has later stamps than the disks, and gets another within 9 s. [That was not enough](override-on-a-copy.md).

A copy could also stamp in the moment before its cold start was logged, and so stop its running original. The stamper now always logs a step, which follows that entry, and looks again before it writes.

**What is left.** [Some images of whole disks](image-of-a-stopped-cluster.md).

**Cost.** After moving all the folders by copying, an operator must accept the store. An override from a stale disk takes 9 s more.

**Tests.** `TestACopyOfTheDataFoldersWaitsForAnOperator`, `TestACopyDeletesNothingAfterItsPause`, `TestALeaderThatHasYetToLogItsColdStartWritesNoStamp`, `TestAnOverrideIsRefusedIfTheClusterHasGoneOnElsewhere`, and those of `internal/server/home`.

**Rejected.** Going by the machine's id or the addresses: a rescheduled container would stop backups. Going by one member's folder: that is also an old disk, or a member's move.
