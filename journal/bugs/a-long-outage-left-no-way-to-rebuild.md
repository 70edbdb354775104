# A long outage of the store left no way to rebuild

**Found by** a model, by reading. A test on a real server then showed it.

**How it showed.** The store was down until the shard's outbox overflowed, and a snapshot followed. After damage to that snapshot or a piece, the chain no longer reached the replica's log. With no sound replica, the commits since the outage began were lost.

**Cause.** A snapshot's annex was written from the outbox, which is in memory and bounded.

**Fix.** Unless the outbox has all since a settled link, the annex takes the log that the snapshot replaces, and names the annex before it, which then stays. A rebuild reads that trail as a stream, from any link that it passes. A snapshot that is copied or rebuilt under the replica's own log continues the trail.

**Options.** Not cutting Raft's log would keep all of it in memory. A first attempt continued only trails that began at a link, and failed the test, since a shard's first snapshot has none before it.

**Cost.** During such an outage each replica's disk grows by its log.

**Limits.** A short disk, or a copy, [still lost the trail](a-short-disk-or-a-copy-lost-the-unshipped-log.md).

**Tests.** `TestAShardIsRebuiltAfterAnOutageThatOutlastsItsOutbox`, `TestAnAnnexStaysWhileItIsInATrail`.
