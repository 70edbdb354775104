# A bit that flipped in a garbage record had a live file deleted

**Found by** a model that tested real processes, and flipped one bit in the leader's memory.

**How it showed.** The record's counter 1 became 3, which named a live file. Nothing warned, and the collector deleted that file once the record was due.

**Cause.** [Runs had sums](a-flipped-bit-in-a-run-was-served.md), but garbage had only the digest, which is of records as they were added. Held and unneeded records, and those of files that backups keep, were the same. A snapshot saved the damage under a valid checksum.

**Fix.** Each such record has a sum in memory, which also covers its number or its backups. It is checked whenever the record is read, saved, released or collected. On a difference the node exits, and its restart loads the record from its disk. Nothing stored changes, and nor does any digest.

**Not chosen.** A sum for each chunk: chunks are cut at the front and grow at the end, and a look at the oldest record would hash 64 KiB.

**Cost.** 4 bytes for each garbage record and 8 for each kept one, and a hash at each reading. Adding garbage takes no further hash.

**What remains.** A name that flips in a running job's copy of its inputs becomes garbage under a valid sum, and only the comparison of replicas shows it. One that flips in the collector's hands, between its reading and its request, is not noticed.

**Test.** `TestARecordWithAFlippedBitIsNeverReadSavedOrCollected`, `TestAKeptRunWithAFlippedBitIsNeverReleasedSweptOrSaved`.
