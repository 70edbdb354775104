# Scaling to 24 machines: a backlog keeps several entries in flight

**Decision (stands).** A leader with a backlog cuts its next entry once the last has waited 5 ms for its commit, up to three entries' worth. Nine machines then do 2.4 times the work of three,
and 24 do 3.2 to 3.7 times. **The targets of 2.7 and 6.5 are missed.** What remains is the slowest machines, the hottest shard's one core, and the cost of these machines' network.

## Method

Virtual machines of 8 cores, whose speeds differ by up to a half, with default settings and no store. Each generator has a machine and 4,000 skewed tables of its own:

```sh
tamp-lab bench cycle --cluster ADDRESSES --duration 16s --window 2s --writers 6000 --clients 3 --slots 1200 --connections 24 --listings 500
```

A rate is the sum of the generators' jobs a second, without the first 4 s and the last window. Each job retires 9 files. Six clusters of three ran at once, and so did two of nine.
Those runs were stopped before the lab checked its tables. A further run on 24 machines, at the rate in the last column, was left to finish, and all 12 generators verified every table through every node.

| Machines | Generators | Jobs/s, flat out | Files retired/s | Over the mean of three | Slowest start at about 80% |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 30,400; 35,200; 35,200; 38,200; 38,700; 39,700 | 326,000 | | Not run |
| 9 | 6 | 85,800; 86,900 | 777,000 | **2.4** | 300 ms, at 67,800 |
| 24 | 12 | 115,500; 134,100 | 1,120,000 | **3.2; 3.7** | 408 ms, at 101,000 |
| 24, with 64 shards and 12,000 writers | 12 | 148,600, with starts up to 13 s late | 1,340,000 | 4.1 | Not run |

The generators were not the limit. Each did 15,000 to 21,000 jobs/s against three machines, 13,000 to 16,000 against nine, and 5,000 to 14,000 against 24. They kept at most 6.3 of their 8 cores busy.

## The fault: one entry for each round trip

At first nine machines did 57,000 to 80,000 jobs/s, and 24 did 80,000 and 96,000. No node was short of CPU, and generators on like machines differed tenfold, a different one being slow each time.

That unevenness was the clue. Writers that wait for answers pile up at one bottleneck, and each generator gets an equal part of it. So the generator whose hottest table is there goes slowest.
The busiest shard applied about 65,000 commands a second, which is one entry of 2,048 for each commit of 30 ms. A backlog went one entry at a time, so that a late command of a quiet table had little in front of it.
On loopback a commit takes a few milliseconds, and the rule costs nothing. Between these machines, under load, a round trip alone took 10 ms.

The rule now stays as it was while commits are quick, or while the leader has entries to apply. In `hot-table` on one machine, two runs each, the volley went from 166 and 189 ms to 133 and 156, and the other tables' commit p99 from 16 and 11 ms to 22 and 12.

## What did not help

These were trial builds, which were not committed. Each figure is one run, and like runs differ by up to a quarter.

| Trial | Before that fix: nine; 24 | After it: 24 |
| --- | --- | --- |
| Nothing | 57,000 to 80,000; 80,000 and 96,000 | 127,000 |
| Beats of 4 or 8 ms at doors and leaders | 70,000; 93,000 with 11 generators | |
| Those, and clients' frames on the same beat, which took a third to a half of the packets away | 57,000 and 71,000; 93,000 with 11 generators | 127,000 |
| Shards on overlapping threes, so that the balancer can move work between any machines | 70,000 and 69,000 | |

The last was tried only while the one entry was still the limit, so it deserves another try.

**Wrong guesses.** We blamed the number of packets, and then the slow machines, and spent half of the machines' time on those.

## What limits it now

- **The slowest three.** Tables go to shards by hash, and nine machines are three separate threes. Nine do 2.8 times the work of the slowest three by themselves. Only moving replicas by load would use the quicker ones fully.
- **The hottest shard.** With 24 shards each of 24 machines leads one, so the balancer has nothing to even out. The busiest applied about 95,000 commands a second, half as many again as the mean. We take that for the limit of one core,
  since 64 shards gave 141,000 and 149,000, but we did not profile it.
- **The network.** These machines reach each other through tunnels that took about 2.4 of each one's 8 cores, with one thread at up to 95%. Every door talks to every leader, so on 24 machines a node handled more packets than on three, for under half the jobs.
  Real network cards should cost far less. We have not measured any.
