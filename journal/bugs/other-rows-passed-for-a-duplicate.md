# Other rows passed for a duplicate (partly open)

**Found** by a model, in a test of the real programs.

**How it showed.** A format ended each file with its own CRC32C. Other keys and values under a used sequence were called a duplicate, so their writer took them for saved.

**Cause.** Files with no digest were compared by size and CRC32C alone, and every such file has the checksum 48674bc7.

**Fix.** From level 4 a summary also hashes the files' keys, and that checksum proves nothing. Outside Parquet, nor does one that two of a producer's recent commits share. A summary of level 3 is still compared without keys.

**Cost.** Four bytes for each remembered commit that has no digest. A true replay of such a file now hears *sequence used*.

**Test.** `TestEqualChecksumsAloneMakeNoDuplicate`, `TestAReplayOfACommitOfLevel3IsStillADuplicate`.

**Still open.** A CRC32C in each block gives every file of one layout the same checksum, of any value. The first such commit to a cell then cannot be told from other values of the same keys.
The catalog sees nothing else of a file, so only a digest, or a second hash in the API, can end that. Trusting no checksum would take *duplicate* from every format that is promised it.
`TestKnownBugOtherValuesOfTheSameKeysPassForADuplicateIfBlocksHaveCRC32Cs` is the expected failure.
