# What bounds the runs that a read opens?

**Decision.** Each cell has a target for its runs that wait for a slot. Above it, the cell's table gets up to 64 times its share of slots, and the cell's writers are let in at a rate that halves with each further quarter of the target.
The leader alone does both, and nothing of it is logged. [Merging](../docs/merging.md#deep-cells) has the rules.

## The problem

With writers ahead of the workers for three minutes, one cell reached 9,349 runs, and no writer was slowed. The only limit was a wall at 250,000 runs in a table. It stopped a live writer for a backfill's sake, and `BeginIngests` then held up 49 other tables.
Slots were shared equally by table, so the busiest table, which is also the most read, was mended last. Status said nothing of either.

## The limit

A job takes at most 100 runs. So S slots with jobs of T seconds retire at most 99 S / T runs a second, and only from cells in which 100 runs wait. A cell that takes R runs a second holds R × T in jobs, whatever the planner does, and about 100 more while the next job fills.
A shallower cell means narrower jobs, and so less throughput. That is the trade-off in the choice of a target.

## Options

**What to count**

| Option | Outcome |
| --- | --- |
| A replicated count of each cell's runs | Not built. It costs every ingest, needs a level, and counts runs that cannot merge. |
| Read the cell whenever it may be deep | Not built. A deep cell is the costly one to read. |
| **Count ingests, less what jobs take, and start from 0 when the cell has no merge** | An increment for each ingest. An error cannot last, and a cell that cannot shrink slows nobody. |

**How fast to let writers in**

| Option | Outcome |
| --- | --- |
| A fixed delay past one depth and a stop at another | Not built. A delay that suits 20,000 files a second does nothing at one a second, and a stop is the wall again. |
| Measure how fast the cell drains, and admit a part of that | Not built. A cell may have one job a minute, and a new leader knows no rate. |
| **A rate that falls exponentially with depth** | It covers 65,536 runs a second down to 0.1 within five targets, so the cell finds its own level. It also corrects wrong guesses about whom to charge: a cell that is slowed too much gets shallower, which lifts the rate. |

That curve alone would nearly stop every writer after an outage of the workers, when all cells are deep. So runs are *excused* if no worker could have merged them, and jobs take excused runs away at half rate. The first second of a burst is excused too, so that a pause of a few milliseconds at 20,000 files a second slows nobody.
A new leader at first excused all that it found, so [each change of leader let a cell grow](bugs/each-change-of-leader-let-a-deep-cell-grow.md).

**How to make a writer wait.** Holding its call at the leader would give an exact order, but a batch is answered as a whole, so it would hold up the batch's other tables. A refusal with a ticket keeps the order between writers, and earlier clients already obey it.
Within one Go client the order is loose: a new call may take the turn that an older one is sleeping for.

**Whom to slow.** A block of tokens lets a writer begin without asking. The wall tells every writer of the shard to forget every table, which is too blunt for 400 tables that hover at a target. Only the verdict of a commit to a slowed cell now says `ask_again`.
A credential may be shared by a backfill and a live writer, so a begin names its client. `tamp put` is a new client each time and has no last commits, so a new writer starts with those of the table's last new writers.

**Priority.** Strict priority for the deepest cell would starve other tables. A larger weight keeps fair queueing, across shards too, with no change to the doors. When the weight changes, the time by which the table is ahead is weighed anew.


## Choosing the target

`tamp-lab bench day --trouble outrun --duration 15s --target-runs N`: 400 skewed tables of real files on the model of S3, and 40 slots whose jobs take 300 ms more. The trouble is 3,000 files a second in place of 300.
The five targets ran side by side with one seed, each on six cores of a quiet machine, six times. A target of a million is the old behaviour. This was before the grace and the two faults in draining below were mended. One later run with the default, on a busy machine, met 1,010 runs at p99.

| Target | Runs that a read met, p99 | Files committed a second | Files retired a second | Median ingest of the next 39 tables, ms | p99 ingest of the other 360, ms |
| --- | --- | --- | --- | --- | --- |
| None | 7,761 to 8,365 | 2,990 | 1,333 to 1,449 | 48 to 57 | 159 to 280 |
| 400 | 1,778 to 1,915 | 2,718 to 2,851 | 1,804 to 1,921 | 53 to 61 | 96 to 224 |
| 200 | 1,239 to 1,431 | 2,525 to 2,800 | 1,905 to 1,978 | 56 to 593 | 115 to 299 |
| **100** | 1,007 to 1,106 | 2,031 to 2,487 | 1,532 to 1,917 | 856 to 2,883 | 111 to 253 |
| 50 | 1,103 to 4,189 | 2,237 to 2,552 | 1,703 to 1,939 | 76 to 1,974 | 104 to 255 |

In the control, reads met 46 to 53 runs at p99 with every target, and the median ingest took 39 to 42 ms. More files are retired with any target, since slots go to the cells that have wide jobs.

100 gave the shallowest reads, and left the quiet tables alone. 200 lets writers commit about a sixth more, for reads that are 30% deeper. We chose 100, since a table that wants the other trade can raise it, and since a backlog's cells of 200 files should go first.

**What stands in the way.** The busiest cell gets about 550 files a second. So its first second alone is 550 runs, and at that rate the curve settles near 300 more. Jobs hold another 200 or so. A shorter grace would slow bursts that idle workers could take.

## A burst into deep cells

`tamp-lab bench cycle --cells 1 --tables 20 --jobs 5000 --slots 20 --connections 4 --writers 64 --job-duration 300ms --listings 50` puts 50,000 files into 20 cells. Each build ran beside the commit before this work, with the same seeds, on a busy machine.

| Build | Seconds to drain | The commit before, beside it | Inputs of a job |
| --- | --- | --- | --- |
| As first built | 31.1; 35.2; 37.5 | 18.1; 22.0; 29.5 | 25 to 29, against 34 to 49 |
| A cell with priority merges wide at once | 25.0; 25.5 | 20.7; 21.3 | 34, against 42 to 45 |
| And writers keep their blocks until the rate is under 4,096 a second | 16.6; 16.7; 20.2 | 15.8; 16.0; 18.7 | 43 to 50, against 47 to 53 |

**That still misses the aim of draining no later, by 4 to 8%.** Jobs are a little narrower, probably because slowed writers leave less backlog to widen them. Here a job's time does not depend on its width, which is the worst case for that.
A burst of 6,000 jobs with ten files in each cell had no call throttled.

## Planted bugs

Each was one line, and ran against the simulator's tests in `depth_test.go`.

| Bug | Caught by |
| --- | --- |
| No writer is slowed; every writer of the table is; the doors tell of no workers | `TestACellStaysBoundedWhileItsWritersOutrunTheWorkers` |
| A deep cell has no priority | `TestADeepCellIsMergedBeforeShallowOnes`, but not at first: two wide jobs took all of a cell of 128 runs, with or without priority. It now has 512. |
| A block's holder is not sent back to `BeginIngest` | `TestACellStaysBoundedWhileItsWritersOutrunTheWorkers` |
| Workers are taken to be connected | `TestAnOutageOfTheWorkersSlowsNoWriter` |
| The backlog limit stops every writer | `TestALiveWriterGoesOnAboveTheBacklogLimit` |

## Wrong guesses

- The lab first showed a median of 1.4 s for the ingests of all tables but the busiest. The second busiest was slowed too, and had filled the pool of goroutines that it shared with the quiet ones.
- Any deep cell first merged wide after waiting 100 ms. A broken worker's head start is longer than that, so it took a backlog as 59 wide jobs and not as 500. Limiting that to cells which slow their writers then made bursts drain far later. A deep cell now merges wide once its table has had a commit.
- A test expected two writers to get equal parts. They do while the rate is low. But a job of 100 runs raises the rate 16 times at once, and the writer that asks more often then gets more: 1,253 runs against 547, for four times the calls.
- Leaders were to infer from claims that workers exist. A shard sees no claim while long jobs of other shards fill the slots, which is just when it matters. The doors now say which workers they have.
- Priority ended at the target, so the upper tiers of a backlog's deep cell waited behind thousands of shallow cells. A run on 100 machines, from before any of this, had ended on such merges with 599 slots idle. They now go first in their table. That was checked only in the planner's own test.
- Every cell had its second of grace whenever it became deep. With a target of 50, one wide job emptied the cell, and the writers that had saved up flooded it: that is the 4,189 above. A table whose writers were slowed in the last 10 s now has none.
