# Does deleting keep up with merging on a fleet?

## The questions for many machines

In [the earlier runs](the-fleet-through-faults.md), the garbage went 105 to 310 s after the last merge. The only probe of that store deleted keys that were absent, and a proxy on one machine fitted those runs only with different settings for each. So:

1. How many keys a second does SeaweedFS delete when the keys exist, through the coordinators' three gateways? That gives the limit of the whole job. It needs the eight filers and few writers, so 24 machines answer it.
2. Does the new collector reach that rate? The same 24 machines answer it.
3. At full size, on the same machines, how long do the sixth release and this one take until the garbage is gone, with and without faults? The store's disks must hold 1.6 TB, which takes 100 machines.

## Method

The workload was that of [the earlier runs](the-fleet-through-faults.md#method): `tamp-lab bench fleet --slots 6 --writers 6` on 100 machines of 3 cores, with TLS, a delete delay of 1 s, and one backup made before the data.
SeaweedFS 4.18 had a volume server and a gateway on each of those machines, a gateway on each coordinator, one master, and eight filers of 4 cores that also ran a Redis cluster. It kept one copy, did not sync, and reclaimed no space.
Each release ran its own lab, workers and coordinators, on a store that was made anew. The machines are virtual, their processors differ, and their network is a tunnel that uses their own cores.

## How fast the store deletes

A probe wrote objects of 4 kB, and then deleted 8,000 of them through each of the three coordinators' gateways at once. The range is over the three gateways, in one run.

| Requests in flight, and keys in each | Keys a second through one gateway |
| --- | --- |
| 32 of 25 | 770 to 1,040 |
| 64 of 25 | 1,390 to 1,630 |
| 128 of 12 | 1,740 to 2,140 |
| 256 of 1, 8 and 31 | 1,680 to 2,650; 2,270 to 2,890; 1,130 to 2,320 |
| 512 of 4 | 2,010 to 2,640 |
| 1,024 of 2 | 2,250 to 2,460 |

SeaweedFS deletes a batch's keys one after another, so only the number of requests in flight counts, and a gateway is full at about 256. Twelve gateways together did about 10,000 keys a second.
So three gateways need about 57 s for 400,000 inputs. That work is on other machines than the merging and can go on beside it, so **deleting does not raise the limit of the whole job**.

## On 24 machines

Twelve machines merged 8,000 jobs of kilobyte files in 6 to 7 s. The releases took turns, with a new seed for each pair, and every row was read back. The limit is about 13 s, since the busiest coordinator has 31,000 keys.

| Seconds until the 80,000 inputs were gone | Half of the shards | The last |
| --- | --- | --- |
| The sixth release | 23, 24, 19 | 30, 41, 32 |
| [The new collector](deleting-keeps-up.md), at 755d08f1 | 17, 19, 17 | **19, 28, 22** |

The new collector is still at 1.4 to 2.2 times the limit. In its first run almost nothing was reported gone for the first 11 s, while it waited for the chain, read the outputs and raised its pace from a cautious start.

## At full size

All five runs were on the same machines, in the order: sixth, new, faults, sixth, new. The two runs of a pair had the same seed. The first new run was of 2b70f1e6, and the second of 9b60ff12.

| | The sixth release, two runs | This release, two runs | This release with faults, at 5b0d3e5f |
| --- | --- | --- | --- |
| **The garbage was gone in** | **280 and 267 s** | **228 and 229 s: 3.4 GB/s** | **271 s** |
| Against the limit of about 162 s | 1.73 and 1.65 | **1.40 and 1.41** | A fifth longer than without faults |
| Writing, before the clock: half, 90% and the last machine | 277, 277, 278; 276, 276, 277 s | 267, 268, 270; 251, 252, 254 s | 263, 264, 265 s |
| Merging: the same | 211, 212, 214; 210, 211, 212 s | 206, 207, 210; 205, 206, 208 s | 234, 241, 263 s |
| Deleting, by shard: the same | 184, 209, 280; 180, 208, 267 s | 206, 212, 228; 162, 184, 229 s | 213, 254, 271 s |
| A job's verdict: median, p99 and slowest | 24, 111, 320; 28, 119, 428 ms | 31, 150, 464; 25, 121, 354 ms | 24, 135 and 670 ms, but for one worker inside the zone that was cut off, which heard its verdict when the cut ended |
| A listing: median and p99 | 11, 71; 9, 56 ms | 13, 94; 10, 67 ms | 11 ms; those inside that zone waited for the cut's end |
| The 100 machines, until 90% had merged | 84% busy, 12% taken by the host, 4 to 5% idle | 83 to 84%, 12%, 4% | 73%, 10%, 17% |
| Core seconds for each GB: the workers; the store and the network | 24.1 and 23.8; 44 | 22.0 and 21.6; 45 | 21.8; 46 |
| The slots' time, in the later run | Merging 47%, the last upload 34%, waiting for a core 10%, opening inputs 7% | 45%, 37%, 8%, 8% | 38%, 35%, 6%, 12%, and 8% with no job |
| Files that sweeps deleted, nearly all for the second time in the sixth release | 61,000 and 52,000 | 180 and 595 | 605 |
| Attempts that did not commit | 0 and 1 | 0 and 1 | 436 |
| Rows read back | All 127 billion | All | All |
| Why the last were last | One shard deleted alone, at about 900 keys a second | The same shard, at 1,600 to 1,800 | Waiting for the store: a few uploads took 20 to 70 s |

**The limit** is the CPU that no coordinator can save. The store and the network took 44 to 45 core seconds for each GB, compression and checksums add about 10, and the hosts left 264 cores.
With no coordinator and no deletes of inputs, the same machines merged 4.35 GB/s, or 3.46 when they also read each output back. That control ran for 20 s, with the sixth release's merges.

The faults were the earlier ones. A coordinator was without power from second 28 to 48. A zone with another coordinator and 20 workers was cut off from 88 to 148. Twenty other workers were frozen from 180, and killed at 250. Eighty machines held the store.
Commits did not stall as the zone returned, but the sixth release was not run with faults on these machines, so this does not show what ended that stall.

## What stands in the way

- **The machines are full while they merge,** and two thirds of their work is the store's and the network's. Cutting the workers' share by a tenth shortened the merging by only 2%, partly since more outputs are now read back before it ends.
- **The tail is 20 s, and is one table's.** Tables share the slots fairly, so the largest table's jobs come last: about 60,000 inputs of one shard fall due in the last 30 s. One gateway deletes 2,400 keys a second at best.
  Running that table's jobs earlier would break the promise of fair shares. Deleting through the other coordinators' gateways could save about 15 s, and was not tried.
- **The store was slow for a minute and a half after the cut ended.** Hundreds of jobs waited 10 to 70 s to open inputs or to upload, and most of the 436 attempts that were given up were among those. SeaweedFS's master was busy with gateways that kept connecting anew.
  All the gateways had the same loopback address, which may be the cause. It was not traced.

**A wrong guess** was that the earlier runs' 348 to 551 s would show again. On these machines the sixth release needed only 267 to 280 s, so most of the difference from those runs is the machines' and the store's, and not Tamp's.

The runs took about 430 core hours.
