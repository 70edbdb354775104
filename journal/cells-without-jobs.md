# Claims do not wait for cells that have no job

**Decision, which stands:** a scan passes over cells at rest without noting them. A table whose ready cells use up one step's looks is searched in the background, while claims look only at the cells
that last filled a block.

## The problem

Just after `tamp-lab bench list` had loaded 2 million files, its jobs started up to 4.3 s late, which broke promise 9. We had blamed the scan, and were wrong: no scan was running.
The load left 200,000 ready cells, each with full runs that the lab's workers may not merge. The offer found a job for workers that honour cuts and stopped looking. Each claim then looked at 256 cells,
in the order in which they became ready, and was refused. So cells were cleared at 256 for each round trip, and the new job was behind them all. So was every other table of the shard, since a table that finds nothing keeps its place.

A new leader had a like problem. It noted every cell of two runs or more, and then looked at each: 2.7 s for half a million cells at rest.

## What changed

| Change | Before | After |
| --- | --- | --- |
| Searching in the background. `bench list`: slowest start | 4,285 ms | 44 ms |
| Passing over cells at rest. `BenchmarkLead`, a million runs in cells of two | 2.7 s | 0.14 s |

These are single runs on a shared machine. A cell is at rest if each run is over twice the newer ones, the oldest over four times in a newest-wins table, and nothing is forced or has tombstones. Every rule but the purge trims
its choice or compares the same weights, so none can choose anything there.

A run at the design tier, in which leaders moved often, still had starts up to 26 s late. We did not trace them, but a scan took one step in each of its shard's turns, and on a busy node those are far apart.
Every cell there has full runs, so none is at rest. A turn now takes a step of the scan for each 2 ms since the last, up to eight, and a block that the scan finds goes ahead of the search. That run was not repeated.

Looking at the newest ready cell first, as a stack, was the other option. Timers and scans also make cells ready, as fast as they can be looked at, and would bury a new job in it.
