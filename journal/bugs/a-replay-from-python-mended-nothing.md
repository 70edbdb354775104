# A replay from Python did not mend its lost file

**How it showed.** The store lost a file that Python's `append` had written with a producer and a sequence. The producer replayed that sequence, and `tamp table rebuild` still called the file lost. The same steps with `tamp put` mended it.

**Cause.** A file could take a lost one's place only if both had a digest, and Python's writer declares none. The tests of replays had used only Go's writers.

**Fix.** In a Parquet table, a file with no digest to compare is the same as a lost one if it has the same size, checksum, row count and key range. That is the evidence by which the catalog already calls such a replay a duplicate.
The rebuild copies the replay's upload, since a merge of it would write other bytes. Other formats still need a digest: their blocks may end in CRC32Cs of their own, and other values then give the same checksum of the whole.

**Options that lost.** Python could compute the column digest, but pyarrow has neither XXH64 nor a product of 128 bits, and files that are already stored would gain nothing. Comparing only the row count and the key range would take a writer's other rows for the lost ones.

**What is left.** A replay has other bytes if pyarrow, the table's columns or its layout have changed since, and then mends nothing. Remove the lost file, and append its rows under a new sequence.

**Tests.** `TestAReplayWithTheSameBytesStandsInForALostFileThatHasNoDigest` and `TestAReplayWithNoDigestTakesThePlaceOfItsLostOriginalOnlyInParquet`.
