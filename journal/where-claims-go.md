# Where claims go when leaders are scarce

**Decision, which stands:** above 5,000 short jobs a second, a door keeps its workers on two of its own node's shards at a time. A busy shard offers a fresh job to its own node's door
15 ms before the others. This replaces the steering of [scaling out](scaling-out.md).

## The problem

With 24 shards in place of 3, `commit` fell to 0.7 of [the reference](baseline.md). The old rule steered only at 5,000 jobs a second *in one shard*, which no shard now reached.
So every session visited every shard: two jobs in three were forwarded, and entries were small. The same build with `--shards 3` used 121 µs of the coordinators' CPU for a job, against 158.

In `cycle`, a count at the doors showed that 48% of claims came back empty with 6,000 writers, 62% with 1,200, and 68% at 500 jobs a second. Three doors heard of each job, and one got it.

## Steering

`commit --jobs 150000` on 12 cores of a shared machine, one run each. In the trials a door claimed only from its own node's longest backlogs.

| Shards at a time | Jobs/s | Syncs for 1,000 jobs | Coordinators' µs a job |
| --- | --- | --- | --- |
| All 24, by virtual time | 46,800 | 63 | 161 |
| 1 | 52,600 | 18 | 133 |
| **2** | 61,000 | 31 | 128 |
| 3 | 50,700 | 33 | 130 |
| All 8 of its own | 52,100 | 44 | 142 |

One leaves a core to do a node's whole share. The rule that was kept gives one of the two to the longest backlog, and the other to each shard in turn for 50 ms. Shards with few jobs get three claims in four before either.
On a virtual machine of 8 cores it did 42,100 to 59,800 jobs/s against 33,900 to 46,300, in three alternating runs. In `cycle --writers 6000`, ingests no longer ran seconds ahead of the slots: start p99 fell from 1.2 and 1.8 s to 0.23 and 0.32 s.

The price is that weights then hold only within a shard. So jobs of 250 ms or more, which make slots scarce at any rate, turn steering off.

- Comparing nodes by their rates over 20 ms, within a fifth, sent workers back and forth and lost half of the gain. Rates now span 100 ms, and a node is behind only below a third.
- Turns of 200 ms were no better than 50.
- Keeping a session on one shard for eight claims should give a worker of one slot its verdict and its next job in one message. With 600 processes it measured 13,000 and 10,000 jobs/s against 11,300 and 11,100, so it was left out.

## Offering to the own door first

`cycle` for 3 s on 16 cores of a quiet machine, with the data in memory, in three alternating runs.

| | Every door at once | The own door first |
| --- | --- | --- |
| 1,200 writers: jobs/s | 19,100 to 22,100 | 22,700 to 24,100 |
| Coordinators' µs a job | 435 to 516 | 378 to 398 |
| 6,000 writers: jobs/s | 30,800 to 35,000 | 33,700 to 34,800 |
| One table: jobs/s | 17,400 to 19,400 | 17,400 to 17,800 |
| `--rate 500`: coordinators' ms a job | 4.2 to 4.5 | **4.6 to 6.0** |

We expected the largest gain at 500 jobs a second, and lost there. Commits were answered sooner, so doors seem to have stopped waiting for their beat once fewer commands were outstanding.
The rule now applies only to a shard that grants 200 jobs a second.

## The planner's own cost

Planning was 7% of the coordinators' CPU in `cycle`, and over a quarter of the leader's loop on one table. Nearly all of that was waiting for memory.

| Change | Share of the coordinators' CPU before; after |
| --- | --- |
| An offer does not look for a job while grants flow and blocks wait | 1.3%; under 0.5% |
| Quiet timers are in a list, not a heap (ending a job, in `commit`) | 2.0%; 0.7% |
| An ingest finds its cell by hash, prefetched | 2.1%; 1.1% |

What is left is mostly one reading of the block's runs, about 4 µs a job. Remembering their positions at each ingest would spare it, but needs a second way to learn that a drop or a removal has changed them.

## 600 workers of one slot

There the coordinators are a fifth of the CPU. Each worker woke 50 times a second for three timers, against about 10 jobs, and each waking also wakes Go's monitor thread, which took a quarter of the machine.
Having the client's two timers tick together raised `commit --worker-processes 600` from 8,300 and 8,500 jobs/s to 13,600 and 14,000 on 8 cores, where the reference did 7,400 and 8,300. A tenth as many looks by the `GOMAXPROCS` governor added nothing.

## Against the reference

a67b29c and 2d83e21 in three alternating runs, on a quiet machine with real syncs. Two scenarios ran at a time, each on 16 cores of its own.

| Scenario | Jobs/s | Files retired a second | The reference: jobs/s | Median ratio; aim |
| --- | --- | --- | --- | --- |
| `commit --jobs 200000` | 65,400 to 79,600 | 458,000 to 557,000 | 67,800 to 76,400 | **1.05**; 1.5 |
| `commit --jobs 60000 --worker-processes 600` | 19,600 to 22,900 | 137,000 to 160,000 | 16,500 to 18,900 | **1.3**; 2.5 |
| `cycle --tables 1 --writers 6000 --duration 3s` | 15,200 to 15,900 | 137,000 to 143,000 | 5,800 to 6,100 | **2.6**; 4 |
| `cycle --tables 1 --cells 1 --duration 3s` | 10,600 to 11,300 | 96,000 to 102,000 | 6,400 to 7,200 | **1.6**; 3 |

`hot-table --duration 3s` took 173 to 193 ms against 181 to 196, with the other tables' commit p99 at 15 to 43 ms against 38 to 48.

- In `commit`, 600 slots each wait about 7 ms for a round trip, and 1.5 times needs under 5. The three applies are two fifths of the coordinators' CPU, and planning a twentieth.
- One table is one leader's loop, about 50 µs a job, of which the apply is two thirds. Four times the reference allows 42.
- One cell has 1,200 writers that each wait for that loop, and it was no faster without its listings.
