# Do 600 real slots drain a backfill, with TLS and through faults?

## The questions for many machines

[The earlier runs](where-the-time-goes.md) on 100 machines had no TLS, no faults and no control. One machine of 32 cores cannot hold 600 busy slots or 800 GB, and its loopback network has no slow servers.

1. With TLS, the chain, checks and deletes, do 600 slots drain 2 GB of inputs a second, and 90% of what the same machines and store do with no coordinator?
2. Does commit p99 stay under 3 s, and is every row read back, while a coordinator loses power, a zone is cut off and a fifth of the workers vanish?
3. Does sending a late upload again remove the slow uploads that took a fifth of the jobs' time?

The store's disks must hold 800 GB of inputs and as much of outputs, at 24 GB a machine. With a zone of 20 machines that holds none of the store, the smallest cluster has 100.

Those runs left a fourth question: what limits the deleting of inputs on this store, and does each change to it help? That needs the eight filers and few writers, so 24 machines answer it.

A fifth question came last: with short first batches, and sweeps that skip what is already gone, is the garbage gone at 2 GB/s at full size?

## Method

The machines, the store and the workload were those of [the earlier runs](where-the-time-goes.md#method), with files of 2 MB as a backlog of 790 GB. TLS and credentials were on between all of Tamp's programs, and TLS between each of them and its machine's S3 gateway. SeaweedFS's own traffic was plain.
The delete delay was 1 s, and one backup was made before the data, so that none held the inputs. **Each figure is of one run.** The hosts took 12 to 14% of the fleet's time, and up to 61% of a filer's or 48% of a coordinator's.

The faults came in turn, while the backlog was merged. Eighty machines held the store in that run, and none of them was in the zone that was cut off.

| Second | Fault |
| --- | --- |
| 30 to 50 | A coordinator lost power, with its unsynced writes and its sync marker |
| 90 to 150 | A zone with another coordinator and 20 workers was cut off from everything |
| From 190 | Twenty other workers were frozen, and were killed 70 s later |

## Results

| | No faults, 20435d06 | Faults, 20435d06 | No faults, with shared looks |
| --- | --- | --- | --- |
| **The backlog was merged in** | **224 s: 3.5 GB/s** | **260 s: 3.0 GB/s** | **241 s: 3.3 GB/s** |
| **The garbage was gone in** | **348 s: 2.3 GB/s** | **574 s: 1.4 GB/s** | **551 s: 1.4 GB/s** |
| The limit for merging | About 160 s. The store and the network took 44 core seconds for each GB, compression and checksums add about 10, and the hosts left 264 cores. | About 185 s, since a fifth of the workers were away for half of the time | About 165 s |
| With no coordinator; the same, reading each output back | 4.2 GB/s; 3.5 GB/s | Not run | Not run |
| Writing: half, 90% and the last machine | 301, 302 and 305 s | 301, 303 and 305 s | 336, 338 and 342 s |
| Merging: half and 90% of the machines | 219 and 220 s | 258 and 259 s | 237 and 239 s |
| Deleting, by shard: half, 90% and the last | 208, 318 and 348 s | 321, 529 and 574 s | 293, 437 and 551 s |
| A job's verdict: median, p99 and slowest | 34 ms, 296 ms, 1.2 s | 46 ms, **469 ms**, 3.0 s | 31 ms, 174 ms, 0.8 s |
| A listing: p99 and slowest | 226 ms, 1.2 s | 266 ms, 3.3 s, outside the zone that was cut off. Those inside waited for the cut's end. | 138 ms, 1.5 s |
| A job's last upload: median and p99 | 1.0 and 5.8 s | 0.9 and 6.9 s | 1.1 and 5.3 s |
| The 100 machines, while merging | 79% busy, 12% taken by the host, 8% idle | 71%, 12%, 18% | 76%, 14%, 10% |
| The slots' time | Merging 42%, the last upload 39%, opening inputs 10%, waiting for a core 6% | 39%, 36%, 10%, 6%, and 7% with no job | 43%, 37%, 10%, 7% |
| Attempts that did not commit | 40 | 155 | 10 |
| Rows read back | All 128 billion | All | All |
| Why the last were last | The shard with the busiest table deletes through one gateway and one filer | The same, and sweeps listed the whole store meanwhile | The same |

Ten to twelve jobs came 20 to 140 s after the rest. By their sizes and times they are the deep cells' merges after ten quiet minutes, so the first row leaves them out.

1. **Merging beats 2 GB/s, but the whole job did so in only one of two runs without faults.** Deleting the inputs is now the bottleneck on this store.
   Merging ran at 84% of the control that only merges, and at 100% of the one that also reads its outputs back. The second figure flatters Tamp, since some of its own reading was still to come when the merging ended. Until the garbage was gone, the same run did 65% of that control, which deletes no inputs.
2. **The faults lost no row, and commit p99 stayed at 0.5 s.** The one stall of 3 s came as the zone returned. Workers then found another coordinator silent, and many shards held elections. Whether its host or Tamp stalled it is not traced.
3. **Slow uploads are mostly gone.** Those of over 5 s took 3 to 4% of the jobs' time without faults, against 19% on other machines before late uploads were sent again.

## What limits deleting

A probe with curl, on the idle cluster, deleted absent keys in batches of 50.

| Requests in flight | Keys a second |
| --- | --- |
| 1 | 22 |
| 16 and 64, through one gateway | 250 and 700 |
| 480, through 20 gateways and all eight filers | 4,500 |

So the store needs at least 90 s for 400,000 keys when it is idle, and about 190 s through the coordinators' three gateways. Tamp wasted some of that. Its goroutines showed how, during the run with faults.

| Waste | Change |
| --- | --- |
| Batches had shrunk to a few keys, and each had its own look at the chain. Of a coordinator's 128 requests, 40 to 119 were looks. | Requests that wait together share the next look |
| Some 20 listings of whole folders ran on each coordinator, and found mostly files that were about to go | A sweep's page waits up to 10 s for slow deletes |
| Every shard's first page met the time limit of 30 s, and its rest then went one short batch after another | The first batch has 100 keys, and a page that proves too long is divided |

The smaller cluster had the same coordinators, master and filers, and twelve machines that merged 8,000 jobs of kilobyte files in 10 s. Each figure is one run with the same seed. The labs read every row back and none showed a fault, but in most runs the first machine's verdict was not kept.

| Seconds until the 80,000 inputs were gone | Whole first pages | Short first batches |
| --- | --- | --- |
| Neither shared looks nor waiting sweeps | 104 | 93 |
| Both | 96 | **64**; 67 as it was committed, with the first batch alone |
| Both, with a load balancer over eight gateways | 99 | 68 |
| The same, with 512 requests in flight in place of 128 | Not run | 61 |

The load balancer and the wider limit changed less than runs differ, so neither was kept. Shared looks and waiting sweeps were not timed apart.

## At full size again

One run of 93b7a41b had the same workload with a new seed, no faults, and new machines. The store had ten filers in place of eight, and [Redis as a cluster](four-times-the-burst.md#what-stopped-it) on them.

| | |
| --- | --- |
| **The backlog was merged in** | **228 s: 3.5 GB/s** |
| **The garbage was gone in** | **333 s: 2.4 GB/s** |
| The limit for merging | About 170 s. The store and the network took 45 core seconds for each GB, compression and checksums add about 10, and the hosts left 261 cores. |
| Writing: half, 90% and the last machine | 297, 299 and 301 s |
| Merging: the same | 224, 226 and 228 s |
| Deleting, by shard: the same | 191, 266 and 333 s |
| A job's verdict: median, p99 and slowest | 22, 109 and 268 ms |
| A listing: p99 and slowest | 99 ms, 1.3 s |
| The 100 machines, while merging | 80% busy, 13% taken by the host, 7% idle. The workers took 25 core seconds for each GB. |
| The slots' time | Merging 43%, the last upload 38%, opening inputs 10%, waiting for a core 7% |
| Attempts that did not commit; rows read back | 8; all 128 billion |
| Why the last were last | One shard's deleting ended 67 s after nine tenths had. It was probably the busiest table's again. |

So the whole job beat 2 GB/s in two of the three runs without faults. This one did 68% of the earlier control that reads its outputs back, on other machines, so **the target of 90% is still missed**.

**Sweeps still deleted 47,000 files a second time.** A sweep now asks the store again for its orphans while deletes are slow, and that showed no gain here. Of those files, 28,000 were deleted half a minute after the last garbage, when deletes were no longer slow.
A better test would be the age of the listing. That is not built.

## What failed, and what stands in the way

- **Shared looks and waiting sweeps did not help at full size.** The third run had them, and its garbage took 551 s against the first's 348. Its master and one filer lost 41% and 61% to their hosts, and every delete takes a lock through those. That may be the whole cause, but no run shows it.
- **A slow sweep deletes again what has just been deleted.** It did so for about 5,000 files in the first run, 43,000 in the second and 47,000 in the third, where its waiting made each listing older. Asking the store again first [has not cured that](#at-full-size-again).
- **A wrong guess:** that one gateway was the limit, and a load balancer the cure. With 1,200 keys a second, the smaller cluster stays far below the probe's 4,500, for a reason that is not found.
- The runs took about 530 core hours.
