# `tamp put` held its whole input in memory if rows were large

**Found** by a model, in a test of the real programs. Rows of 33 MiB took 1,862 MiB for an input of 1,650.

**Cause.** The merge of spilled batches kept one whole record of each, and each had one row.

**Fix.** It keeps only each key, and reads a value when its turn comes.

**Test.** `TestMergingHoldsOneLargeValueAtATime`.
