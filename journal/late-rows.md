# How are a few late rows kept from having a whole cell rewritten?

A job cuts its late rows off into a small file, and a later merge *lifts* those files into its newest run while it moves the others. That brought rewriting from 3.0 times to 1.0, and it costs a read one more run.

## The problem

Where keys start with the time, Tamp writes each row once: later tiers move files, since none overlap. But the catalog knows only a file's first and last key.
One late row stretches its file over all older ones, and the whole cell becomes one island at every tier. Three late rows in 30,000 were measured to raise rewriting from 1.0 to 2.9 times.

**The limit.** A cell can be one run only if each late row is in the large file that has its neighbours. A thousand flushes with three scattered late rows each reach every large file.
So one run costs at least two writes of everything: the first tier, and once more after the last late row. Only a second run can get near one write.

## The options

| | Rewriting | Runs at rest | Why not |
| --- | --- | --- | --- |
| Merge as usual, in [slices](merges-by-key-range.md) | Once for each tier | 1 | |
| Copy the blocks that no late row touches | The same bytes, for less CPU | 1 | It is done too. But the files are still fetched, uploaded and checked, and a Parquet page is nearly always touched. |
| Only cut the late rows off | As usual, if they are scattered | 1 | The small files still overlap the large ones. |
| Cut them off, and move each large file down by itself | About 1 | 2 | The collector finds a job's outputs on the rule that a run moves only whole. |
| **Cut them off, and lift them** | About 1 | 2 | Chosen. The lift is an ordinary commit, and the moves are the existing ones. |

The fourth was the first plan, and was dropped on reading the collector. The third was not built by itself.

## How it works

1. A job of half the target size or more gets one cut key, just above the last key of the run before it. That happens only if its runs' last keys rise, and by more than a sliver of the range.
   The second condition leaves out keys that start with a series, whose last key rises too. A wrong guess costs one small file.
2. A later merge takes each run's first files, as far as they reach back into older runs. If they are under a sixteenth of its bytes, one job merges them into the newest of those runs.
3. The older runs then overlap nothing, and become one by moves.

The catalog checks that no lifted row passes a file that may have its key. A lift needs three runs and leaves two, so it cannot repeat for ever.

## Figures

`tamp-lab bench policy --shrink 256 --flush-gap 15ms --nodes 1 --seed 7` writes a thousand flushes of real sstables into one newest-wins cell, and reads every row back. Each flush stands for 20 MiB, and has three late rows among 819.
These are counts from one run each, on a busy machine. The first rows are the same build with `--no-slices`, which turns both rules off.

| Stream | | Bytes written for each ingested | Uploads | Jobs | Runs at rest |
| --- | --- | --- | --- | --- | --- |
| `late-scattered`: late by any time | Without | 3.02 | 854 | 141 | 1 |
| | With | 1.00 | 310 | 111 | 2 |
| `late-recent`: late by up to five flushes | Without | 2.05 | 375 | 127 | 1 |
| | With | 1.00 | 310 | 111 | 2 |

## What is left

- The second run stays until `tamp table merge`, a purge, or enough newer rows. Folding it in when the cell falls quiet would make the total 2.0, with one run. The planner already leaves a trickle above a large run for the same reason.
- Late rows of over a sixteenth of the bytes are merged as usual.
- One row from the far future stretches its file upwards. Every later file then counts as late, and that cell merges as usual.
