# A bit that flipped in a log entry was written to disk and sent to peers

**Found by** a model that tested real processes, and flipped one bit in an applied entry of a quiet shard.

**How it showed.** The log's tidying wrote the entry again under a valid checksum, so after a restart the member listed a path that was never committed. A leader also sent it to a member that was catching up. Two of three were then wrong, and status named the sound one.

**Cause.** Entries stay in memory until the next snapshot, and had no sum there.

**Fix.** The replica takes a sum of each entry that it adds to its log, and checks it before the entry is sent, written or applied. The log store does the same for those that it writes again. On a difference the node exits, and its restart reads the entry from its disk. Nothing stored or sent changes.

**Cost.** 16 bytes for each entry. Of three replicas, the leader hashes an entry about seven times and a follower about five, with xxHash. That was not measured.

**What remains.** An entry has no sum while it is encoded, or between a message's checksum and the log. The log store's sum is taken after the first sync.

**Test.** `TestAnEntryWithAFlippedBitIsNeverSentWrittenOrApplied`, `TestAnEntryThatChangedInMemoryIsNotWrittenAgain`.
