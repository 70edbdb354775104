# A table's layout, or many slots, took a worker past its memory

**Found by** a model that tested the unchanged programs. The model that fixed it found the third case.

**How it showed.** Each worker had `--memory 256MiB`.

| Case | Peak before, MiB | After |
| --- | --- | --- |
| Parquet with 200 columns and `--block-size 64KiB`, 90 MB of inputs | 884 | 259 |
| Sstables at `--compression-level 10` on 16 slots, 9 MiB in all | 589 | 221 |
| Parquet with no layout on 64 slots, ten files of 1 MB in each job | 392 | 254 |

**Cause.** A job reserved what it needed to read, and nothing for what it wrote. A Parquet output holds about 3 KB for each column of each row group until it is uploaded, and the first case had 280,000 of those. An encoder of level 10 takes 40 MiB.
In the third case, each copy of an input kept a mebibyte outside the budget. That was bounded for one job, and not for all.

**Fix.**

- A merge of Parquet reserves those descriptions. If they would take over half of what is spare, it makes its windows smaller, and then its row groups larger.
- A merge of rows asks its codec what a writer needs, and reserves that together with its readers' memory. Asking after the inputs are open would be more exact, but jobs would then wait while they hold their buffers.
- A merge that raises its own level reserves the encoder if it can do so at once, and otherwise keeps the lower level.
- Large encoders wait in a list of weak pointers. A `sync.Pool` keeps one for each processor, through a collection of garbage.
- Jobs wait for a share of the mebibytes outside the budget, before they reserve anything else.

**Cost.** A small worker writes larger row groups than the table asked for. Handing the job back instead would have stalled a table that has no larger worker. A worker with under about 145 MiB now refuses sstables at level 10, as it already refused Parquet.

**What is left.** The Bloom filter of an sstable that is being written takes about five bytes for each row, and is not counted. The program itself was seen to take 75 MiB, where `--memory` allows it 72.

**Tests.** `TestSmallRowGroupsOfManyColumnsStayWithinAWorkersMemory`, `TestAMergeReservesMemoryForItsEncoder`, `TestManySlotsCopyFewInputsAtOnce` and `TestAnEncoderTakesWhatItsPoolSaysAndALargeOneOnlyWhileItIsUsed`.
