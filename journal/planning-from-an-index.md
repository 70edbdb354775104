# Planning from an index of unrest

**Decision, which stands:** each entry of a table's index sums up when its cells may merge. The leader reads only what that calls for, keeps only the work that is near, and never waits for the disk.

## The problem

A new leader read every run of its shard, which on disk is the whole catalog at each failover. It also kept a record for every cell with a timer, for every cell that waited for a cutter, and for every table that it had ever seen.

## The design

The summary follows from the runs alone, so a change of policy rewrites no index. It holds times of ingests, and not the times at which merges are due. It may err only towards unrest, since the picker still decides.

| Work | What the leader keeps |
| --- | --- |
| Waits for a slot | The cell and its hints. Past 8,192 such cells, a table's scan stops at a few hundred, and goes on as they are used. |
| Has waited a second for one, past twice that | One range of cells for the table, with their bytes for admission. Past 4,096 tables, the table leaves the queue too, and one comes back for every eight grants. |
| Due within 20 s | The cell and a timer |
| Due later | The same while there is room, and then one time for the whole table |
| Waits for a worker that cuts | One range of cells for the table |
| None | Nothing, past 4,096 tables |

| Option | Why not |
| --- | --- |
| A replicated list of the cells that are not at rest | Every ingest would change it on every replica, and a change of policy all of it. Not built. |
| Load a whole cell before looking at it | A cell can have millions of runs. A look is instead abandoned at its first cold page, which is safe because the picker only strikes off what it has tried in vain. |
| Forget a cold cell's hints, and scan it again | A deep cell would be read whole for each miss. |

## What it gains

The planner's benchmarks, in three alternating runs on three cores of a busy machine. Segments were in memory, so a read had no latency.

| | Before | After |
| --- | --- | --- |
| `BenchmarkRestart`: from leading to the only job among a million runs | 76 to 82 ms | 0.18 to 0.22 ms |
| `BenchmarkJob`, with 200,000 jobs ready. "After" has the rest of the catalog's changes too. | 11.7 to 13.3 µs | 11.6 to 14.0 µs |

The floor is one path through the index. Followers no longer track the cells that will fall quiet, which saves a map's lookup for each ingest. That was not timed alone.

## Wrong guesses

- The first summary left a cell to cutters unless two small runs in it were a pair. Runs of 50, 20 and 9 have no pair, and merge.
- It also said only whether a cell had several runs. Then one `tamp table merge` would have had every later leader read all such cells.

## What is left

- A ready cell with over 256 hints is kept, at about 6 bytes for each waiting run.
- While scans wait, status counts only the ready jobs that they have found.
- A cell that the index calls restless, and that no rule can merge, is read again by each scan of its table.
- Planning still runs on the shard's loop.

## Tests

`TestALeaderWithTinyBoundsMissesNoMerge` tries every rule on every cell, beside a leader that keeps almost nothing. It caught each of four planted bugs: a forgotten cell's time was dropped, a range was not left to cutters,
a raised full size was ignored, and a forced merge was not resumed. It and the model test shed memory at random, and fail if the leader waits for a read.
