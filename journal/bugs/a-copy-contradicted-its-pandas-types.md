# An import's copy contradicted its own pandas types

**Found by** a model that tested the unchanged programs.

**How it showed.** pandas could not read the copy of a folder that it had partitioned by a nullable boolean. It read a text partition as "10" before a merge, and as 10 after.

**Cause.** pandas leaves a partition column's type in the footer. The copy added the column in a guessed type, and kept that entry.

**Fix.** Text and booleans take their types from that entry, and the copy drops it for each column that it adds.

**Cost.** None.

**Test.** `test_pandas_reads_its_own_partitions_alike_from_copies_and_merges`.
