# `tamp worker --memory` did not bound a merge of large rows

**Found** by a model, in a test of the real programs. Ten runs with a row of 40 MiB each took 649 MiB under a limit of 256.

**Cause.** A merge reserved 3 MiB for each run, and its readers took whole blocks.

**Fix.** A reader asks the merge's budget before it takes buffers of over 1 MiB. The job waits for others, or fails and says what it needs.

**Test.** `TestAMergeOfLargeRowsStaysWithinItsWorkersMemory`.

**Left.** A job that waits for more still holds what it has. Pebble's reader, which takes its newer layouts, asks only after it has taken a block's first buffer.
