# Other rows passed for a duplicate

**Found** by a model, in a test of the real programs.

**How it showed.** A format ended each file with its own CRC32C. Other keys and values under a used sequence were called a duplicate, so their writer took them for saved.

**Cause.** Files with no digest were compared by size and CRC32C alone, and every such file has the checksum 48674bc7.

**A first fix was too narrow.** It hashed the keys too, and distrusted that one checksum, and any that two recent commits shared. But a CRC32C in each block gives every file of one layout the same checksum, of any value.

**Fix.** From level 4, a checksum outside Parquet makes a duplicate only together with a second hash of the bytes. That travels in `inputs_hash`, which ingests did not use and every node already passes on.
`worker.Task` takes an XXH64 as it uploads. A salvage keeps the hash. Parquet needs none: Go's files have digests, and Python's pages have a CRC of another polynomial.
The check that a file stays the same during its upload also went by CRC32Cs, and now goes by XXH64s.

**Cost.** One more hash of an ingest's bytes outside Parquet. A true replay that has only a checksum, or whose original is from level 3, now hears *sequence used*.

**Test.** `TestOtherValuesOfTheSameKeysAreNoDuplicateIfBlocksHaveCRC32Cs`, `TestAGoWritersReplayIsToldFromOtherValuesWithItsChecksum`.
