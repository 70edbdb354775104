# What do large files and bad days cost before any work on them?

**Decision.** Gains on large files are measured with `tamp-lab bench metrics`, and on bad days with `tamp-lab bench day`. The baseline is d11e688a, which is the fifth release with only those scenarios added.

## The problem

The fifth release's figures for large files were of stand-in workers, or of one job on one core. Neither shows what a planner rewrites, or what the requests cost.
The lab can run another release's coordinators and workers, but its writers are its own, and their uploads are most of the bill. So the baseline must be a commit that has both the scenario and the old code.

## Large files

Three runs with fresh seeds, on 16 cores of a quiet AMD EPYC machine, with real workers and the model of S3. Every row was read back. The tables had no packs.

| | `--kinds sstable/time/append,parquet/time/append --late 0 --cells 24 --deep-cells 0` | `--cells 28 --deep-cells 4 --deep-files 100` |
| --- | --- | --- |
| GB ingested | 1.5; 1.7; 2.0 | 2.5; 2.9; 3.1 |
| Workers' CPU seconds for each GB | 44; 36; 38 | 46; 38; 36 |
| Files retired a second, until the garbage was gone | 13; 8.7; 8.2 | 28; 28; 28 |
| Bytes written, and read, for each byte ingested | 1.0 and 2.0 | 1.0 and 2.0 |
| Dollars for a million GB | 3,600; 3,600; 3,100 | 3,500; 3,200; 3,100 |
| Runs at rest | 1 | 1 |

Runs this small are poor for rates and bills. They have fewer jobs than slots, so the longest job sets the time. In a run of the default size, the coordinators' own requests were 30% of the bill.
The seed also chooses the files' sizes, so give both commits the same seeds, and use more cells.

## Bad days

One run each with parts of 15 s, on a busy machine. They show that the scenario reproduces each fault, and are no baseline for times.

| Trouble | Control | During the trouble |
| --- | --- | --- |
| `outrun`: the most runs that a read met | 63 | 8,012, and no better at the start of the recovery |
| `slow-downs`: the busiest table's median ingest | 39 ms | 2,040 ms |
| `slow-links`: the median listing; the victim's shards | 1.9 ms; 8 | 102 ms; 8 |
| `second-failure`: the slowest commit | 17 ms | 10.4 s, which is until the dead member returned |

**What went wrong.** SeaweedFS makes a bucket and takes one object at once, and then holds the next write until about 15 s after its start. That outlasts init's check of the store, so the lab first writes a few objects itself.
