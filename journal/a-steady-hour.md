# A steady hour

## The question

Do memory, disk, garbage, packs and the backlog level off under a steady load of real files? Earlier runs on real files were bursts, and most cut the delete delay to a second.
`burst` gives each job a new cell, so its live set only grows, and `day` checks no rows. So the lab gained [`steady`](../internal/proof/lab/README.md#steady-load), which overwrites a fixed set of keys.

```sh
taskset -c 0-8 tamp-lab bench steady --rate 520 --duration 65m --seed 226123700 --samples samples.jsonl
```

This is one run, of the product at commit be3313b1. Three coordinators, `tamp store`, 12 worker processes and the writers shared nine cores of a 32-core machine. Other builds and tests used the same disk, and the machine's load average was between 23 and 306.
Writers sent 5,200 files a second, of four rows and about 700 bytes, to 34,714 cells of 4,000 skewed tables. Every second table had packs. Readers made 1,000 listings a second.

The delete delay and the quiet time were the defaults. **Backups were every 5 minutes, with two kept**, since the default ones first expire after a day. Thirteen were made.

## Figures

The cluster committed 2,229,193 jobs, at 571 a second, and no attempt was redone. All 2,108,640 rows then matched the model, and every table matched the ledger through each node.
Unless a row says otherwise, it has the highest of the samples, which were 30 s apart.

| Minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 | to 65 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Jobs/s, the mean | 549 | 569 | 571 | 582 | 576 | 576 | 584 |
| Of those, with under ten inputs, as quiet merges have | 0 | 2.7 | 4.3 | 5.7 | 6.4 | 6.4 | 6.1 |
| Commit p99 of the median sample, ms | 36 | 103 | 74 | 67 | 75 | 54 | 93 |
| Commit p99 of the worst, ms | 123 | 913 | 276 | 185 | 161 | 102 | 173 |
| The slowest start, s | 0.6 | 12.8 | 2.4 | 2.9 | 1.1 | 0.6 | 1.2 |
| A coordinator's live heap, MiB | 655 | 886 | 880 | 886 | 865 | 948 | 917 |
| A coordinator's RSS, MiB | 1,436 | 1,981 | 1,976 | 1,911 | 2,005 | 2,036 | 1,952 |
| A coordinator's disk, MiB | 620 | 758 | 787 | 806 | 809 | 818 | 813 |
| A worker's RSS, MiB | 102 | 109 | 104 | 103 | 103 | 104 | 103 |
| The store's RSS, MiB | 1,925 | 5,599 | 4,623 | 4,148 | 4,246 | 4,247 | 4,281 |
| The store's folder, MiB | 3,169 | 4,644 | 5,552 | 5,993 | 6,096 | 6,157 | 6,337 |
| All its objects, MiB | 1,486 | 3,309 | 3,843 | 4,181 | 4,194 | 4,221 | 4,350 |
| Of those, the chain, MiB | 109 | 361 | 617 | 844 | 720 | 711 | 785 |
| Garbage, millions of files | 3.20 | 3.50 | 3.55 | 3.49 | 3.52 | 3.48 | 3.49 |
| Deleting was behind by, s | 0 | 144 | 120 | 22 | 27 | 22 | 29 |
| Packs, thousands | 229 | 232 | 232 | 233 | 235 | 233 | 231 |
| Files that backups held, thousands | 89 | 179 | 209 | 219 | 203 | 212 | 244 |
| Jobs that waited for a slot | 2 | 607 | 13 | 54 | 64 | 80 | 8 |
| Live files at the end, thousands | 154 | 206 | 242 | 256 | 284 | 305 | 295 |
| Backlog at the end, thousands of runs | 119 | 169 | 204 | 221 | 249 | 269 | 259 |

The coordinators' memory and disk, the garbage and the packs were level from the twentieth minute. The chain levelled by the fortieth, once trimming had caught up with the checkpoints. The store's folder still rose by 6% in the last 25 minutes, while its objects rose by 4%.

## The backlog rose for an hour

The backlog and the live files looked like a leak: they rose until about the sixtieth minute, and only then fell. But hardly any job waited. The backlog counts every run that could still be merged, and 97% of it was resting when status was read at half time.

The cause is [the tiers](../internal/core/dispatch/README.md#which-runs-merge). A cell keeps up to nine runs in each. A busy cell got ten files every 40 s, so its thousandth ingest, which merges those of the second tier, came after about an hour. All cells began empty together, so they filled that tier together.
The rule that merges overwritten rows sooner starts at 1 MiB, and these cells held about 20 kB.

To check that, a second run wrote its cells 40 times as often: `steady --rate 200 --tables 10 --revisit 1s --flush 10 --duration 8m`. Its 234 cells had 11.3 files each after 50 s, and between 9.3 and 13.7 for the next seven minutes, which stand for almost five hours.
So the count swings with the tiers, and its mean grows with the logarithm of a cell's ingests. Nothing was changed. An alert on the backlog alone would have fired here with nothing wrong.

## What limited it

The rate was the one offered. The coordinators used 4.2 cores together, which is 7.4 ms for each job with its ten ingests and the listings, against 3.6 ms in a trial of 100 s that deleted nothing.

**The start target of 1 s was missed:** p99 over the whole run was 3.3 s, timed from when the ingest was due. The worst of it came in the eighteenth minute, when leaders changed and deleting fell 144 s behind.
The machine's load average was then about 250, and the lab had just been listing the store's two million objects. The run cannot tell those two causes apart. Deleting had caught up four minutes later.
Three times, leaders held back new leases since the log was slow to sync.

## Left open

- The sweeps logged 159,000 deleted orphans, though no attempt failed. Almost all came after deleting began, so they are probably files that were collected between a sweep's listing and its judgement, and so were deleted twice. That was not confirmed.
- `tamp store` took 3 to 4 GiB of memory for 2.4 million small objects. It was not profiled.
- The store was not compared object by object with the catalog, since the garbage was still there at the end.
- No backup of this run was restored, and the default schedule of backups needs a run of over a day.
