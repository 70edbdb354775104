# Chaos on real processes

**Decision, which stands.** Every process records its own calls on one monotonic clock, and time bounds are excused only within recorded faults.

The simulator runs the core. Nothing ran the shell, the client, the collector and the store together under faults. Every figure here comes from a
32-core machine shared with builds and other tests, at load averages of 50 to 200.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a killed worker's history survive? | Each process writes each event to its own file before it acts on it, on `CLOCK_MONOTONIC`. | Workers inside the lab cannot be paused or killed for real. |
| How are deletes seen? | A proxy between the coordinators and the store. | Proxying all 10,000 requests a second: only the collector deletes. So a failing store is a real kill or SIGSTOP. |
| How are time bounds excused? | By recorded periods, each until recovery. More than a minority hit at once is an outage. | Guessing from the stalls would excuse whatever it found. From outside, with no file, bounds are off and the report says so. |
| Which faults come? | A shuffled deck, in overlapping episodes. | With independent draws, a minute would miss some of the 16 kinds for nodes. |

## Results

72 runs of 60 s at 40 jobs/s and 4 inputs: 15 each of 3 replicas with 1 and 3 shards, and 14 each of 5 replicas with 1 and 3 shards and of 3 shards of 3 on 5 nodes.
They had 2,646 faults, 353,208 acknowledged results, 790,407 deletes, 72,118 listings, 1.76 million rows, 5,125 snapshots, 1,748 duplicate and 346 late verdicts,
no healthy lease lost and no violation. Only 119 reassignments fell in a calm that let their bound be checked. The runs span the fixes in
[leases behind a slow disk](leases-behind-a-slow-disk.md).

| Stalls of 500 ms or more, under one fault | Count | Median, ms | Longest, ms |
| --- | --- | --- | --- |
| kill | 11 | 550 | 727 |
| pause | 18 | 771 | 1,156 |
| isolate | 24 | 732 | 1,213 |
| cut-incoming | 25 | 755 | 1,177 |
| cut-outgoing | 12 | 581 | 1,265 |
| drop-replies | 32 | 847 | 1,408 |

**We did not reach 500 jobs/s.** With 500 offered, runs on 16 cores acknowledged 380 (seed 2, 40 s), 298 (seed 21) and, with 4 inputs, 419 (seed 22), with no violation.
The cluster or the store is down for part of each run, and the load took 13 of the cores, which leaves little to catch up with. On the busy cores, seed 2 reached 42.

**Where the rest went.** Later runs read 394 to 481. We counted one history's ingests and jobs in steps of 2 s. Between faults both ran at 500 a second, and the writers did catch up
after each, so neither they nor the cluster had a limit near 500. Three things made the average low:

- Faults stop all work for a fifth to a third of a run: a majority is down, or the store. Catching up then needs about 750 jobs/s. The store and the cores gave ingests 600 to 1,100, and **600 slots gave jobs about 820**, so jobs fell up to 2,400 further behind. There are now 900 slots.
- **The writers were stopped with steps overdue**, so an outage near the end made the load smaller. They now commit every step that was due, or the run fails.
- The average ends at a fixed time, and leaves out what is running or waiting then. It cannot reach the rate. We kept it, and added when the last of the offered jobs was acknowledged.

Four runs of 60 s on 16 shared cores then acknowledged all 30,000 offered jobs 5.5 and 6.2 s after the end with 600 slots, and 9.3 and 6.4 s after it with 900. The 9.3 shared its cores and a slow disk with other work.
With 900, jobs kept within about 1,100 of the ingests, which are now the limit. So more slots did not shorten the catch-up.

**One false alarm.** Our rule that a running worker loses no lease fired on seeds 4 and 2. The worker had polled, was paused, and read grants that had expired in its socket.
The rule timed the lease from that read. It now starts at the poll, or a second before the read if that is later.

Reading those histories showed that the client gave its observer no time for its own declines and releases, which would have made the checker too lenient.

## Can it fail?

| Planted bug | One run, seed 1, 40 jobs/s |
| --- | --- |
| Delete without the delay | Caught: 3,973 violations. |
| Skip boot recovery | Caught within 9 faults: Raft panics on the old disk. |
| The leader reads without ReadIndex | **Not caught** in 39 faults. The simulator catches it in 9 seeds of 200. |

## Overload

`bench overload`, 100 ms syncs, twice the measured capacity for 20 s. No run redid an attempt, and admission throttled in all of them.

| Client | Cores | Slow | Capacity | Goodput over it | Refusals | Longest commit |
| --- | --- | --- | --- | --- | --- | --- |
| Asks again every 200 to 300 ms | 16, otherwise idle | leader | 8,588 | 1.11 | 6.2 million | 1.8 s |
| | | all | 9,287 | 0.96 | 7.3 million | 2.4 s |
| | 16, shared, load 200 | leader | 12,686 | **0.47** | 12.7 million | 11 s |
| | | all | 10,722 | **0.14** | 11.1 million | 21 s |
| | 3 | all | 4,144 | 0.81 | 2.8 million | 9.0 s |
| Doubles that wait, up to eightfold | 3, at the same time | all | 5,257 | 0.94 | 1.5 million | 9.2 s |
| | 10 | leader | 7,812 | 1.35 | 1.2 million | 1.7 s |
| | | all | 10,776 | 0.98 | 1.9 million | 1.5 s |

After the first run we judged the 200,000 refusals a second harmless. The second run missed the 80% target badly, with almost no verdict for 12 s. It kept no logs, and other work had taken
its cores, so we starved a run on purpose and compared. Backing off halves the refusals, and we kept it. That is one pair of runs, and the load of 200 was not repeated.

On 3 cores both clients saw the leader change under overload, and a commit of 9 s. [Copies for a slow leader](copies-for-a-slow-leader.md) has the causes.
