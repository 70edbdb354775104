# Checking by file

**Decision, which stands.** The checker follows files, and takes a position only as an upper bound. The simulator runs the shipped chores as coroutines.
Promise 9 is timed from the last change that can have made a job possible.

## The problem

The checker knew a run by all of its files, and a run never moved. Merges in parts break both: a part takes some files of several runs, and a run may
join an older one with no job and no answer to show it. A review had also planted six bugs that no test noticed. Five were in loops that the simulator
had copies of, and the sixth was a store that never synced.

## Following files

| Option | Fault |
| --- | --- |
| Keep runs, and record moves from inside the catalog | Chaos and real clusters have no such view, and the checker would trust what it checks |
| Compare only scans with a model | It misses a wrong step until rows happen to collide, and names no step |
| **Follow files, keep the old rules for plain jobs, and add rules for parts** | A job must say whether it is a part, so `Job.merge` exists |

A file's position never rises, so what was last shown is an upper bound. That is enough for "no older file overlaps a job that drops tombstones".
The order of two ingests comes from their versions, then from real time, then from a position that cannot be the result of a move. If none decides, either row may win.

Wrong guesses:

- Dropping a cell could mark every ancestor of its files as gone. It cannot: a job with no outputs leaves a value and its tombstone with no descendant, and only one of the two
  may share an ancestor with a live file. Losses now follow key ranges.
- A token from a block lasts as long as its block until it is renewed. An invalid result makes it an ordinary lease too.
- A part is due when its own inputs are there. Its merge may have been brought on by an ingest that is in another part, or in none.

## Timing most jobs

The old rule timed only full sets of ingested runs: 3 to 5% of the simulator's jobs. The new one takes the latest of the inputs' commits, the ends of older jobs in the cell,
the operator's calls and the cell's becoming quiet. With up to 8 s of load after the faults, 181,323 of 278,194 first attempts were timed, in 3,000 seeds.
A start counts only if it would have been a violation had it been late.

## The shipped loops

`testing/synctest` would have needed no change to the chores, but gives no order to goroutines that wake together, and has one clock for all nodes. So chores take time, randomness
and parallelism from `chores.Env`, and each runs on a goroutine that has the only turn. With the longer load, a seed went from 66 to about 150 ms of CPU.

A killed store cannot show a missing sync. The test has the kernel fail every sync of a real store instead, and demands that no write is then acknowledged.

## Planted bugs

Each was put into the catalog alone, and run against the 200 fixed seeds.

| Bug | Seeds that failed | By |
| --- | --- | --- |
| A file is left out of its island | 34 | inputs not adjacent, wrong rows |
| A run moves past one that it overlaps | 1, and 1 of 40 narrow ones | wrong rows |
| A run joins one that it touches | 1, and 12 of 40 narrow ones | run overlaps itself, the catalog's invariant |
| A cut drops a tombstone | 21 | tombstones dropped early, wrong rows |
| A tombstone is dropped over an older file | 27 | the same |
| A file that a merge kept is collected | 53 | the catalog's invariant, live file deleted |
| Inputs are deleted after their missing output has moved | 0 at first; then 1, and 9 of 40 narrow ones | the simulator's own check |
| A replacement ignores a cell's `written` | 38 | write replaced unread |

The narrow conditions, rising keys with lost outputs and purges of single islands, were added for the three that were seldom or never seen.

## What the new checks found

| Fault | How often |
| --- | --- |
| Full runs stayed unmerged, and tombstones unpurged, beside idle workers that honour cuts, once a worker that does not had looked at the cell | 2% of seeds |
| A change of leader on an idle shard began a cell's wait for quiet again | 1 in 600 |
| A store that was rolled back just after a backup made the cluster forget that backup, and delete its files | 1 in 3,000 |
