# What did earlier builds measure, and how did they compare with the third release?

[Performance](../docs/performance.md) had grown to compare four releases, and a reader could not tell which figures were current. It now compares only with the fifth release. These are the comparisons that it dropped, and the runs that [later ones](against-the-fifth-release.md) replaced.

Unless a section says otherwise, runs had default settings, fresh seeds and [the lab's workload](../internal/proof/lab/README.md#scenarios), on 16 cores of a quiet AMD EPYC virtual machine with ext4. A range covers three alternating runs, and each passed its checks.

## The whole job

| `burst --jobs 30000` | The sixth release | The fifth release |
| --- | --- | --- |
| Jobs/s, until the last commit | 2,062 to 2,117 | 903 to 988 |
| Jobs/s, until the garbage is gone | 1,707 to 1,770 | 763 to 800 |
| Against the fifth release, at the median | 2.3 (target 2.5, **missed**) | 1 |
| Files retired a second, until the garbage is gone | 15,400 to 15,900 | 6,900 to 7,200 |
| Commit p99 | 50 to 55 ms | 109 to 160 ms |

| `burst --jobs 30000`, at commit c6742b12 | Without packs | With `--packs` | The fifth release |
| --- | --- | --- | --- |
| Jobs/s, until the last commit | 1,943 to 2,208 | 1,956 to 2,405 | 786 to 953 |
| Jobs/s, until the garbage is gone | 1,648 to 1,823 | 1,639 to 1,935 | 684 to 784 |
| Against the fifth release, at the median | 2.2 (target 2.5, **missed**) | 2.3 (target 3, **missed**) | 1 |
| Files retired a second, until the garbage is gone | 14,800 to 16,400 | 14,700 to 17,400 | 6,200 to 7,100 |
| Commit p99 | 44 to 59 ms | 44 to 57 ms | 123 to 145 ms |

Each run with packs overlapped the previous run's check of its rows, which had the machine's other 16 cores.

## Real files, in the fourth release

"Tamp" in this section is a build of the fourth release.

**On [a model of S3](../internal/proof/lab/distant/README.md).** [These cases](../peers/third-release/README.md) ran on ten cores and five.

| Case | Tamp | The third release |
| --- | --- | --- |
| `small`, one table whose ranges of keys split at once: jobs/s until the last commit | 933 to 974 | 348 to 419 |
| Until the garbage is gone (target 1,000, **missed**) | 674 to 769 | 279 to 302 |
| `tail`, at 150 jobs/s: a job's p99 | 173 to 176 ms, for 1.3% more requests at most | 1,057 to 1,196 ms |

`backfill` merges 40,000 jobs of ten 20 MB files on 600 slots, until their garbage is gone. **The store is that model, and writers and workers are stand-ins**, which
[merge 1.3 to 1.5 times as fast as real workers](workers-check-outputs.md#calibration) and could do 343 jobs/s. The coordinators are real.

| [Case](../peers/third-release/README.md) | Jobs/s cleared (target 300) | Garbage's age past its delay, p99 (target 60 s) | The third release: jobs/s |
| --- | --- | --- | --- |
| `one`: one table, in a bucket that is used to load | 307 to 312 | 5 to 6 s | 2.5 |
| `fixed`: 4,000 tables, with a request limit for each shard | 273 to 276, **missed** | 14 to 18 s | 6.4 to 7.9 |
| `ranges`: 4,000 tables, in a bucket that is used to load | 285 to 306, **missed** once | 10 to 14 s | 2.5 to 3.8 |
| `new-bucket`: one table | 181 to 206, **missed** | 40 to 78 s, **missed** twice | 1.5 to 2.5 |
| `faults`: 25,000 jobs, as a leader and a fifth of the workers die | 208 to 230 | 17 to 20 s | 1.7 to 3.2 |

The third release was stopped with about 97% of its garbage left, or more. On one table it got only 8,000 jobs, here and in `small`.
The first two cases had four or five cores for each run. The others shared a full machine, which [slowed that release most](the-backfill-against-the-third-release.md#large-files).

In a backlog on [the model of a distant store](../internal/proof/lab/distant/README.md) (`merge --store distant --backlog 24`), an earlier build kept its core 97 to 99% busy, against the third release's 54 to 80%.

## The cycle

`cycle --ship --writers 6000 --duration 10s` times ingests, planning, grants, commits and listings, with a build after the fifth release. A job retires nine files. The chain went to `tamp store`, on the same cores and disk.
[The peers](../peers/README.md) are PostgreSQL 15 with group commit and an append-only schema, on 230,000 jobs and 600 slots, which took 6 to 7 s. Neither has RPCs, planning or a backup.

| | Jobs/s | Commit p99, ms |
| --- | --- | --- |
| Tamp | 21,300 to 26,300 | 48 to 70 |
| Tamp, with `--pipeline 100` | 22,600 to 28,900 | 46 to 56 |
| The fifth release | 20,000 to 25,000 | 56 to 83 |
| PostgreSQL, serving 1,000 listings a second and freeing replaced records | 32,000 to 36,000 | 16 to 18 |
| PostgreSQL, doing neither | 39,600 to 41,100 | 16 to 19 |

Other loads ran with the fourth release for 7 s, with the store on other cores. Their peer is PostgreSQL 18 without listings or freeing, on 150,000 jobs. The third release has no chain.

| Jobs/s; commit p99 in ms | The fourth release | The third release | PostgreSQL |
| --- | --- | --- | --- |
| `--writers 6000` | 25,100 to 29,200; 42 to 60 | 23,800 to 33,600; 31 to 56 | 40,000 to 44,900; 15 to 17 |
| The same without `--ship` | 29,200 to 34,700; 32 to 41 | | |
| `--writers 1200` | 16,400 to 20,800; 12 to 17 | 20,200 to 21,200; 12 | 19,500 to 22,500; 8 to 9 |
| `--writers 120 --flush 200 --slots 4800` | 29,200 to 36,900; 153 to 166 | 35,300 to 48,800; 80 to 158 | 49,700 to 51,500; 13 to 15 |
| `--writers 6000 --tables 1` | 15,500 to 18,900; 45 to 60 | 14,100 to 16,600; 31 to 36 | |

These are bursts: [runs of 12 s were about a tenth slower than those of 8](cost-of-the-chain.md#flat-out). With many tables the cores are full, and [no one part dominates](results-as-values.md#what-separates-it-from-the-roofline).

At a steady rate, that build gave this:

| Scenario | Result |
| --- | --- |
| `cycle --rate 500 --clients 600 --ship` | The three coordinators use 1.9 to 2.1 cores, and commit p99 is 14 ms. A listing takes 4 ms, or 1.3 ms from a client that only lists. The fifth release: 1.9 to 2.4 cores, 20 ms, and 1.5 ms. |

## Small catalogs, in the fourth release

Small catalogs cost about what they did when they were all in memory. These are three alternating runs of `cycle --no-lanes --coordinator PROGRAM`, of 3 to 6 s each.

| | Tamp | The third release |
| --- | --- | --- |
| `--writers 6000`: jobs/s; commit p99, ms; peak RSS, GiB | 26,400 to 32,300; 36 to 48; 1.2 | 22,800 to 30,400; 38 to 52; 1.0 |
| `--writers 1`: jobs/s | 47 to 50 | 43 to 60 |
| `--rate 500`: commit p99, ms | 11.0 to 12.5 | 11.1 to 11.5 |

## Large catalogs, in the fourth release

These are single runs of `tamp-lab bench scale`, with made-up files. [Performance](../docs/performance.md#large-catalogs) has the settings and machines that "as above" refers to.

| Run | Result |
| --- | --- |
| 10 million files on three of 4 cores, through 14 power cuts, seven of them of all three | Nothing was lost. At 1,000 jobs/s, a cut of all stalled the busiest shard for 8 to 14 s. |
| 50 million files in 4,000 tables at 2,000 jobs/s, with `--store distant`, all on one machine of 32 cores | Commit p99 was 81 ms. A leader lost its disk and caught up in 14 s, and the slowest start was 0.4 s. All restarted in 2.8 s. |
| An earlier run of that, with `--lose-disks` | A restore took 164 s, and one of 5 million on six cores 43 s. That leaves out listing the files. |
| 40 million files in a million tables on three, as above but in a later run on other machines, with page cache | A leader lost its disk, and caught up on 9 GB in 21 s. The slowest commit took 0.4 s, and start 0.5 s. In three restarts of all, 100 probes had committed after 3.6 to 3.8 s. |
| One node of 4 cores upgrades 20 million files from level 2 | It served after 33 s, and listed the same files. It used all 15 GiB that it was given. With `GOMEMLIMIT=8GiB` on six cores, it took 119 s and 11.5 GiB, and listed the same files again. |

Ten times the size costs more CPU, so the target of a flat cost is **missed**. These are four alternating runs of `scale --rate 1000 --slots 1000 --listings 500 --cold 0.25 --duration 20s --no-faults`, on six cores of a busy machine.

| Files; tables | 1 million; 5,000 | 10 million; 50,000 |
| --- | --- | --- |
| The three coordinators' CPU for each job, ms | 1.9 to 2.8 | 2.7 to 3.3 |
| Commit p99, ms | 21 to 77 | 29 to 80 |
| Peak RSS in three of them, GiB | 1.1 | 6.0 |

## Packs with flushes

Both stores ran at once, each with its cluster on 16 cores of one machine, with 60 worker processes. The writers shared three clients, which favours packs.

These are `burst --packs --flush 500 --kill-leader-after 8s`. Commit p99 was at most 124 ms.

| Jobs/s until the garbage is gone (target 500) | MinIO | SeaweedFS |
| --- | --- | --- |
| 12,000 jobs, at commit 45069ab7 | 484 to 606, **missed** once | 512 to 613 |
| 40,000 jobs, at commit cccdc531 | 556 to 618 | 589 to 684 |

A time limit ended five of the six runs of 40,000 jobs after their garbage had gone, but before their checks of the store and the rows were complete. The one that gave 618 passed its checks.

## A backfill of large files, in the sixth release

This is `metrics --cells 28 --deep-cells 4 --deep-files 100`, with the same three seeds for both releases.

| | The sixth release | The fifth release |
| --- | --- | --- |
| Files retired a second, until the garbage is gone | 29 to 34 | 21 to 28 |
| Workers' CPU seconds for each GB | 25 to 31 | 37 to 44 |
| Dollars of requests for a million GB, at S3's prices (target half, **missed**) | 2,460 to 3,100 | 2,700 to 3,140 |
| Bytes that merges wrote, for each byte ingested | 0.99 | 1.01 to 1.03 |
| Runs that a read of a cell opens at the end | 1 | 1 |
