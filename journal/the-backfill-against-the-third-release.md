# The backfill against the third release

**Decision (stands).** The third release is timed on the same model of S3, by [a patch to its lab](../peers/third-release/README.md). Before that, some figures had no control, or only today's code with one feature off.
Each miss below has where its time goes, its roofline and what was tried.

## Large files

Writers and workers are stand-ins. Each case had three pairs of runs, in the orders old then new, new then old, and old then new. All twelve pairs ran side by side.

| Case | Third release: jobs/s cleared | Now | Now, in the middle 80% | Garbage's p99 age, s |
| --- | --- | --- | --- | --- |
| `fixed` | 1.8 / 2.9 / 1.6 | 269 / 252 / 277 | 307 / 286 / 315 | 24 / 36 / 16 |
| `ranges` | 2.5 / 3.8 / 2.7 | 306 / 285 / 305 | 340 / 314 / 336 | 10 / 14 / 10 |
| `new-bucket` | 1.5 / 2.5 / 1.6 | 186 / 181 / 206 | 288 / 252 / 544 | 40 / 61 / 78 |
| `faults` | 1.7 / 3.2 / 1.7 | 230 / 208 / 228 | 278 / 240 / 284 | 17 / 20 / 19 |

**A wrong guess:** that 32 cores would carry twelve runs. They were full, which hurt the third release most, since its coordinators move real bytes. Its 24 connections would allow 12.
So `fixed` ran again with five cores for each pair, and `one` with four. The other three cases did not, and their gains are overstated.

| Case | Third release | Now | Now, in the middle 80% | Garbage's p99 age, s |
| --- | --- | --- | --- | --- |
| `fixed` | 7.9 / 7.4 / 6.4 | 274 / 273 / 276 | 314 / 314 / 314 | 18 / 17 / 14 |
| `one` | 2.5 / 2.5 / 2.5 | 312 / 307 / 310 | 337 / 344 / 343 | 6 / 6 / 5 |

The target was 300 jobs/s, with an age of 60 s. The coordinators used 1.1 to 1.8 cores in all, so the profile that matters is the store's bill.

| A job's writes | Requests |
| --- | --- |
| Ten inputs of 20 MB: each is begun, sent in two parts, and completed | 40 |
| Two outputs, likewise, in 11 parts together | 15 |
| Deleted keys | 10 |

| Case | Roofline, in jobs/s |
| --- | --- |
| `fixed` | The hottest shard has nearly a fifth of the jobs. Its 3,500 writes a second allow 270 to 285. |
| `ranges` | The slots merge 343. With about 15 s for the first uploads and the last deletes, that is 304. |
| `new-bucket` | A range allows 54, and ranges at best double each 30 s. So 90 s pass over 11,300 jobs, and the slots need 84 s for the rest: 230. |
| `faults` | The slots that are left merge 274. Over 25,000 jobs, with the same 15 s, that is 254. |

Tried: [pacing deletes by merges, and overlapping rounds](workers-check-outputs.md#what-each-change-gains).

**Next to try: one PUT for a file of up to 32 MiB,** where the limit is now 16. A job would make 35 writes, so `fixed` would allow 500 jobs/s and `new-bucket` about 270.
By the model, 20 MB would also be stored sooner, in 0.26 s against 0.33. Larger inputs would gain nothing.

## Kilobyte files in one table

The target was 1,000 jobs/s until the garbage is gone. In `small`, the third release cleared 292 / 279 / 302, and today's code 674 / 739 / 769.

A job makes 21 writes, so the eight ranges that a run ends with allow 1,330 jobs/s, if evenly loaded. But one shard collects all the garbage, in rounds of 800 jobs: it reads their outputs, and only then deletes.
With no late answer or refusal a round would take 0.4 s, for 2,000 jobs/s. Timers around the two steps gave these means for full rounds, in three alternating runs on four busy cores, with `--jobs 15000 --rows 10`.
The last column is from three pairs of `small`, on ten cores each.

| Outputs read at once | Reading, s | Deleting, s | Jobs/s cleared |
| --- | --- | --- | --- |
| 64 | 0.74 / 0.72 / 0.68 | 0.43 / 0.41 / 0.55 | 645 / 668 / 589 |
| **128** | 0.62 / 0.45 / 0.36 | 0.44 / 0.81 / 0.66 | 726 / 694 / 775 |

So the collector is the limit, and not [the pacing of lanes](lanes.md), as had been guessed. Each step waits for its slowest request.

| Option | Verdict |
| --- | --- |
| 256 at once | [Tried before](pacing-the-collector.md#garbage-that-waits-for-a-link). That is more reads than a range allows, and 24 shards could want more descriptors than a node keeps back. |
| Eight deletes in flight, for four | Deleting took 0.41 and 0.55 s, against 0.54 and 0.72. Left out, since it doubles the deletes that may be on their way when a store is rolled back. |
| Throttled deletes in batches three times as large | One run, of 475 jobs/s against 404 and 446 on four cores. Left out: too little evidence, and such batches crowd out writers. |
| Read a round's outputs while the last round deletes | Not built, and the next thing to try. The longer step alone would allow 1,000 to 1,300 jobs/s. |

## A kilobyte job's p99

| `tail` | Third release, ms | Now | More requests by workers, % |
| --- | --- | --- | --- |
| On five quiet cores | 1,057 / 1,196 / 1,147 | 174 / 176 / 173 | 1.1 / 1.3 / 1.0 |
| On four cores, beside builds | 1,343 / 1,384 / 1,229 | 190 / 315 / 179 | 1.4 / 2.0 / 1.0 |

The target of 300 ms holds at that steady rate. Flat out in `small`, where the store throttles and so gets no second copies, it was 420 to 578 ms, against 1,229 to 3,146.

## A short local burst

`local` cleared 510 / 656 / 763 jobs/s, against the third release's 1,012 / 539 / 844. Until the last commit it was 658 / 923 / 1,113 against 1,286 / 607 / 1,024, which is too noisy to tell apart.
What differs every time is the wait for the last garbage: 4.4 / 4.4 / 4.1 s, against 2.1. Its floor is the delay of 1 s. [The chain adds up to 5 s](cost-of-the-chain.md), of which [early links](workers-check-outputs.md#the-roofline-and-the-misses) won back about half.
