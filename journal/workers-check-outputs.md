# Workers check outputs

**Decision (stands).** Workers read large outputs just before the inputs go, under leases that are not logged. [The rules](../internal/chores/collector/README.md#checking-an-output), and [the figures](../docs/performance.md#a-backfill-of-large-files).

## The problem

Coordinators read every output, eight at a time each. At 90 MB/s a connection, three of them clear at most 12 jobs of 180 MB a second, while 600 slots merge 330. Garbage grew by 60 GB a second.

| Option | Verdict |
| --- | --- |
| Compare the checksum that the store recorded | A probe cleared all 333 jobs/s. It misses rot, which is why outputs are read. |
| Read more at once | Keeping up would take the coordinators 470 Gbit/s, and 35 cores with TLS |
| A worker reads back its own output before it commits | That is ten minutes before the delete, and held a slot for 2 s |
| Logged leases, as for jobs | Not built. Two more commands for each output would save results that a new leader must discard anyway, since it has a new turn. |
| **Leases in the memory of the node that collects** | Chosen. It needs no stored format. Each worker keeps a stream to each node. |

A worker can only vouch. Any other answer sends the output to another worker or to the coordinator, so the old code still decides what is held.
There are no renewals. A check that is late beside recent ones also goes to another worker, which covers dead, paused and slow workers by one rule.
When no worker is willing, the coordinator takes back only eight outputs at a time. Otherwise one hiccup of the store would leave it minutes of reading.

## What each change gains

All are `backfill` with stand-in workers on the model of S3, unless a row says otherwise. A single figure is one run.

| Change | Without | With |
| --- | --- | --- |
| Workers check, one round at a time. Steady jobs/s on one table. | 2.8 to 3.0, in the third release | 192 |
| Rounds overlap, so the fleet waits for no straggler or delete. Likewise. | 192 | 327 to 340 |
| Throttled deletes keep pace with merges. Jobs/s cleared and garbage's p99, on 4,000 tables in fixed folders, with one seed. | 248; 94 s | 274; 14 s |
| The same on one table in a new bucket, whose ranges split after 30 s | 196; 104 s | 205; 76 s |
| A link at once when a burst ends. Jobs/s until the garbage is gone, in `burst --jobs 10000` on `tamp store`. | 576 to 683 | 623 to 774 |

## The roofline, and the misses

The target was 300 jobs/s until the garbage is gone, with a p99 age of 60 s. The slots can merge 343. The first uploads and the last deletes add about 15 s to a run of 117.

- **In fixed folders the store is the limit.** A job makes 65 writes: 40 by writers, who upload each file in two parts, 15 by its worker, and 10 deleted keys. The hottest shard has about a fifth of the jobs, so 3,500 writes a second allow about 270 jobs/s. One table there would get 54. Only fewer requests for each upload can change that.
- **One table in a new bucket misses the age.** Writers keep the store at its limit for two minutes. More than four deletes in flight might help, and was not tried.
- **A short burst still ends later than in the third release:** 2.9 to 4.4 s after its last commit, against 2.0 to 2.5. It was 5.7 to 7.2. Up to 5 s of garbage is waiting for its link when the burst ends. Links all the time would fix that, for more requests, and nobody with the default delay of ten minutes would notice.

## Calibration

`backfill --jobs 192 --slots 24 --tables 100`, three times on 32 cores, which also ran the store. Real workers had one slot and one core each.

| | 24 real workers | 24 stand-ins |
| --- | --- | --- |
| A job, s | 2.3 to 2.7 | 1.7 to 1.8 |
| A check, MB/s | 80 to 82 | 83 to 84 |
| Jobs/s cleared | 6.0 to 7.0 | 7.9 to 8.2 |

So stand-ins check as real workers do, and merge 1.3 to 1.5 times as fast. Their time was fixed beforehand, from a probe of real workers that made no checks. It was kept, since it is the harder load for the collector.

## Planted bugs

| Bug | Seeds of the simulator that failed |
| --- | --- |
| The checksum, the size, or a failure is ignored | 4, 2 and 1 of 60 |
| An output that goes back is not read | 44 of 60 |
| Rounds finish out of order | 10 of 60 |
| A refused output never goes back; a late check is never repeated | 12 and 4 of 60 |
| Checks name the store from before a move | 3 of 100, with disasters |
| A check of an earlier turn counts | 5 of 300, but none of the fixed 60 |
| Later rounds outlive one that left out a paused table | 1 of 300, likewise |
| A result counts after its lease's time, or after its stream's end | **None**, of 300 and of 60. Probably another reading comes first. |

Unit tests cover the last three rows. At first the simulator also missed the late check, since every dead worker's stream closed.

## Wrong guesses

- That the checks were the whole problem. Runs of 10,000 jobs looked finished. Only at 40,000 did writers keep a folder at its limit for long enough to starve the deletes.
- Chaos took a run's first file for its job's output. A merge may move an input there, so five damaged outputs were never mended.
