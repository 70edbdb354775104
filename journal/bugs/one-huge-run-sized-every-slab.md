# One huge run set the size of every slab

**Found by** a model, on real nodes of 2 GiB. A run of 10,000 files, and then one file in each of 3,000 cells, killed two of three nodes, and again at each restart.

**Cause.** A new slab gets as much room as the table's last one took. That was 1.7 MB, for each cell, inside the apply.

**Fix.** The room is at most what a slab holds before it is flushed. Slabs are no part of the replicated state, so a log that has such an entry now replays.

**Cost.** None.

**Test.** `TestAHugeRunDoesNotSetTheSizeOfOtherSlabs`.
