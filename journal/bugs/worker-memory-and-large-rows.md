# `tamp worker --memory` did not bound a merge of large rows

**Found** by a model, in a test of the real programs. Ten runs with a row of 40 MiB each took 649 MiB under a limit of 256.

**Cause.** A merge reserved 3 MiB for each run, and its readers took whole blocks.

**Fix.** A reader asks the merge's budget before it takes buffers of over 1 MiB. The job waits for others, or fails and says what it needs.

**Test.** `TestAMergeOfLargeRowsStaysWithinItsWorkersMemory`.

**A second try.** A model then tested the fix on the real programs. Twelve jobs at once took 960 MiB under a limit of 400, since each kept its buffers while it waited for more. Now only one merge at a time may hold over 4 MiB of large blocks (`TestOneMergeAtATimeHoldsLargeBlocks`), so such merges no longer run side by side in one worker. Waiting for the difference alone could deadlock behind a larger job in the queue.

**A third.** Pebble's reader, which takes its newer layouts, asked by a block's stored size, so rows that compress well went uncounted. It now reads the plain size from the block (`TestLargeRowsInPebblesNewestLayoutCountByTheirPlainSize`).
