# Where a job's round trip goes

**Partly overturned.** The cheaper commits and grants that this probe led to remain. The stages that it timed were rebuilt as [shared rounds](rounds.md).

**Problem.** `commit` stood at 2.3 times batched PostgreSQL, with [a flat profile and idle cores](following-the-bottleneck.md). A profile says
where CPU goes, and not what a slot waits for, so we had been guessing.

**Method.** A throwaway probe added the clock to a counter each time a job passed one of 15 points, in whichever process. Every job passes each point
once, so the difference of two sums, divided by the jobs, is the mean wait between them. It needs no trace ids, and costs nothing visible.

| Mean µs | Before (74,000 jobs/s) | After (130,000) |
| --- | --- | --- |
| Slot to its door | 398 | 327 |
| Door to the leader's loop | 646 | 288 |
| Waiting for the last entry to commit | 1,259 | 603 |
| Cutting the entry and planning its grants | 361 | 270 |
| Replicating, of which a sync is 600 to 950 | 2,700 | 1,462 |
| Applying | 1,499 | 925 |
| Leader to the door | 462 | 166 |
| Door to the slot | 704 | 570 |

Both are single runs on a shared machine, and the first was the busier. The shape is what counts: slots circle in three groups, so a round trip is about three
entry periods, and a period is about the leader's own work on one entry. Across all our runs, the rate times the CPU for a job was nearly constant.
We concluded that only less work helps, since nothing that merely reordered it did. [Overlapping entries](overlapping-entries.md) later showed otherwise.

## What we kept

| Change | Evidence |
| --- | --- |
| A commit reads its inputs once, copies their page once, and followers make no outcomes | `BenchmarkJob`: 8.3 / 8.8 / 8.6 µs to 6.4 / 7.2 / 7.1, before the last of the three readings went |
| Grants are encoded straight from packed runs into pooled buffers, and decoded in blocks, by the code that listings use | Unpacking had been a ninth of all allocation. The decoder alone: 123,000 to 128,000 jobs/s in the median of four, inside the noise |
| The heap's goal falls by half in a minute at most | With it 93,000 / 99,600 / 97,900, without 80,200 / 73,500 / 81,800, alternating. But the build before both, which also lacked it, did 86,700 / 87,000 / 108,800 in the same rounds, so the gain is not proven |
| A door keeps its workers on its own shard while the others keep up | 104,800 to 114,200 in the median of four, and 73 to 67 µs of CPU |
| Longer turns for a table while many slots are free | 75 to 70 µs of CPU in one set of four and no change in two others. It is one constant |

**The heap.** `GOGC=1000` made runs *slower*, which pointed at page faults and not at the collector. Each snapshot drops the log in memory, the goal fell with the live
heap, and the runtime gave back pages that it faulted in again a second later. In a virtual machine that is dear.

**Doors.** Preferring the local shard had been tried and dropped, because a shard whose leader has few workers would starve. The rate over time showed a second reason to steer:
every run ended at two thirds of its pace. One table has 16% of the jobs, so its shard has about 45%, and with equal turns it finished alone, on one core. Now each offer carries the
shard's recent rate, and a remote shard loses its turn only if it is granting over 5,000 jobs a second *and* draining nearly as fast for its backlog. Below that rate turns are strict, as before.
We weighed steering by running jobs, and dropped it on paper: a shard with many long jobs would get no new ones for hours.

## What did not help

Medians of `commit`, on 16 cores, alternating.

| Option | With | Without | |
| --- | --- | --- | --- |
| The log's writer sends a follower's acknowledgement itself, and the loop yields to it | 103,700 | 103,100 | Seven runs each. The switches are in bf02a42. |
| Huge pages for the heap | 102,900 | 107,600 | Six each |
| 1,280-byte pages | 116 / 145 thousand | 127 / 141 thousand | Two each. Two more rounds, beside heavy deleting on the same disk, gave 34 to 59 thousand for every option. |
| Six shards on three nodes | 108 / 101 thousand | 127 / 141 thousand | They had gained 8% before doors steered |
| `GOMAXPROCS=4` | 100,100 | 100,600 | Four each |
| A session stays 500 ms with a shard, not 50 | 117,200 | 111,400 | Five each, from 61,000 to 135,000 |

**Wrong guesses.** The probe showed 180 µs to wake the log's writer and 170 µs for its result to be heard, so the first row looked certain. But the leader's own apply runs
meanwhile and takes as long. And gains on one machine shrank on another: the same commit did 128,000 on a newer processor and 92,000 to 112,000 on an older one, where the old code did 78,000.

**Not built.** A slot that holds its next job in advance would double the jobs in flight. `--slots 1200` shows what that is worth, about a fifth, at 1.6 times the commit p99, and it would
keep jobs from free workers. Applying one shard's tables in parallel would break the rule that one goroutine owns a catalog.

## What limited it then

It ended at 2.6 times PostgreSQL, short of the goal of 3. The safety fixes that followed cost nothing that we could measure:
six runs each of 35bf431 and 03b0b19 had the same median, 100,800.

The limit is the leader of the fullest shard, at about 12 µs a job on one core, and three replicas that each apply every job: a third of the coordinators' CPU. System calls and the scheduler are another quarter.
