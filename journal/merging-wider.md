# A deep backlog merges wider

**Decision, which stands:** a block that has waited a second for a slot takes along its neighbours in the next tier's block, up to 100 runs and twice the full size.

## The problem

A cell of 100 waiting files was merged by ten jobs, and their outputs by an eleventh. That last job reads as much as one that merged all 100, so the first ten only doubled the work.

## Options

| Option | Result |
| --- | --- |
| A fan-in of 100 | A live cell would keep up to 99 runs in each tier, for every reader. |
| Widen whenever the neighbours are there | Idle slots would wait beside one job. With rising keys, whose second tier only moves files, that gains nothing. |
| Widen beyond twice the full size | The island is then cut first, which is the second rewrite again. So files of over 21 MB gain nothing in a complete block, at the defaults. |
| **Widen once the block has waited** | A job starts within a second while any slot is idle, so the wait shows that slots are scarce. |

Only the last was built. In a block that is still filling, runs that have merged already are left out: a lagging fleet would otherwise rewrite them with each new ten.

## What it gains

`tamp-lab bench policy --streams deep-backfill --store distant`: six cells of 100 overlapping sstables, and a real worker with three slots, on the model of S3. Every row was read back.
All shared three cores of a busy machine. The coordinators differed only in this rule, and ran alternately, three times each. The time ends at the last commit.

| Files | Rewrites: before; after | Files a second, before | After |
| --- | --- | --- | --- |
| 1.25 MB (`--shrink 16`) | 2.0; 1.0 | 40 to 43 | 96 to 101 |
| 10 kB (`--shrink 2048`) | 1.9; 1.0 | 122 to 130 | 252 to 310 |

One rewrite is the floor for keys that overlap. Cells of ten files, as in `bench backfill`, cannot gain.

**Cost.** A cell stays at 100 runs until its one job commits, and a failure repeats all of it. Parquet was not timed, and a worker that lacks the memory for 100 inputs merges in passes.
