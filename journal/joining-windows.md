# Joining windows

**Problem.** No merge crosses cells, so a table of hourly windows keeps 8,760 files a year in each partition: 35 million for 4,000 tables. Only a client's `replace` could cross windows, and it conflicts with every late writer.

**Decision.** A logged step stacks the runs of old windows in one cell, and ordinary merges do the rest. The table's header says which windows are joined.

## Where the joined windows are recorded

| Option | Why not |
| --- | --- |
| A length on each run | Each ingest would have to look for a longer cell at the start of its day and its week, on pages that may be cold. An empty joined cell would be forgotten, and the guard of a `replace` with it. |
| A merge whose inputs span cells | It must reserve whole cells while it runs, so a day that keeps getting writes is never done. |
| **A threshold for each length, in the header** | Chosen. A window's cell takes a few comparisons and no read. |

A threshold cannot move for a million partitions in one entry. So it has a cursor, in a listing's order, and a command takes it on by about 1,000 runs. A chore plans that from an image, off the loop.
Each length has its own cursor: a cell that would have over 16,384 runs waits, and a shorter step may be what makes them fewer.

`BenchmarkJoin` joins one day of ten, in memory, on a shared machine. In three runs each, a run cost 1.0 to 1.6 µs with 1,000 partitions and 1.4 to 2.0 µs with 10,000. The longest command took 0.6 to 5 ms.

## Runs keep their positions

New positions would have kept each hour's runs together. But a deletion's fence, a drop's mark and the collector's record of a job's outputs are all positions. So the runs are interleaved, which is sound because no key is in two hours.
Two things had relied on a position having one place. The way back to an epoch's start now notes places. And the collector searches a whole joined cell for a job's outputs, since another hour's run may lie between where they were committed and where they had moved.

A join waits for an open deletion only where that covers a part of the new cell. Waiting for all of them was simpler, but overlapping erasures would then stop joins for good. Instead, a count of a deletion's files that began before a join is ignored.

## One rewrite for each step

Numbered 0 to 23, a day's runs would merge as two blocks of ten and then once more. So all get the number 0, and a rule of their own merges up to 100 at once, without waiting for quiet.

| A year of hours, `1d@2d,7d@30d`, three members and two workers on four cores | Cells | Rewrites of a row |
| --- | --- | --- |
| One step after the other (`TestAYearOfHoursSettlesToAbout130Cells`) | 8,760, then 430, then 148 | 410 jobs for 410 new cells |
| Both at once, 5.3 million rows from Python | 148 after 1.4 s | One, within 4.2 s. A week's 168 runs are then two, which wait for quiet. |

Both ran once, at about 18:30 UTC, so 67 of the cells were hours. At midnight there are 48, and 129 cells.

This is missed where a joined cell's overlapping files pass twice the full size, 2 GiB by default. They are then cut before they are packed, as in any large merge, which is two rewrites.

## What the model found

The checker of histories follows files within cells, so ageing is judged by [a model of the rows](../internal/proof/README.md#ageing). In the simulator it found two faults, neither a wrong row:

- A join overtook a grant. The leader offered those runs again in the cell that they had left, and they never merged.
- A table that declares no length had only joined days and one midnight. Its windows were taken for days, and a listing from 01:00 was refused.

| Planted bug | Seeds of 40 that fail |
| --- | --- |
| A late write stays in its hour | 40 |
| Retention goes by a cell's start | 37 |
| The collector looks for outputs in the hour | 37 |
| The feed leaves out the old cells | 29 |
| A drop may cut a cell | 24 |
| A join ignores deletions | 12 |
| A deletion's count from before a join is believed | 2 |
