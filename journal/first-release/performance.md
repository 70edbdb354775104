# Performance, at the first release

These runs had a lighter workload than today's: a job's ten files in one call, and keys of 16 bytes. [Performance](../../docs/performance.md) has the current figures.

Figures are of commit 785a7ce. Unless a row says otherwise: default settings (three nodes, three shards, three replicas, real syncs), fresh seeds, and **metadata only**.
Nodes, workers and load shared 16 cores of a 32-core AMD EPYC virtual machine with Go 1.26.8 and ext4, where an `fdatasync` took 0.4 to 0.5 ms.
It ran nothing else, but its host had other tenants. Each series is listed whole and in order, and each run passed [its checks](../../internal/proof/lab/README.md).
A scenario runs as below; [the lab](../../internal/proof/lab/README.md) explains the figures. Times are in milliseconds. For large state and separate machines, see [scaling](scaling.md).

```sh
taskset -c 0-15 go run ./cmd/tamp-lab bench hot-table --json
```

## Targets

A ratio to PostgreSQL is that of the median round.

| Scenario | Target | Figure | |
| --- | --- | --- | --- |
| `commit` | 3 times batched PostgreSQL; under 2 is a miss | 2.89 times, and 2.47 at worst | **Short of 3** in five rounds of six |
| | Commit p99 no worse than PostgreSQL's | 0.71 times, and 0.81 at worst | Met |
| `cycle` | PostgreSQL's rate on `commit` alone | 1.20 times, and 1.08 at worst | Met |
| One table | 80% of PostgreSQL's rate | 82%, and 75% at worst | Met narrowly, in four rounds of six |
| One cell | The same | 56%, and 53% at worst | **Missed** |
| `burst` | 85% of the store alone | 71 to 75% | **Missed** |
| `cycle --rate 500` | Commit p99 half of PostgreSQL's | 0.88 times, and 0.99 at worst | **Missed** |
| | Start p99 under 20 | 6.6 at worst | Met |
| `hot-table` | 10,000 results answered in 250 | 110 at worst | Met |
| | Cold commit p99 under 50, and cold tables get workers | 27 at worst; their jobs kept pace | Met |
| `failover`, leader | Stall under 1,000 for a kill, 2,000 otherwise | 446 and 981 at worst | Met |
| `failover`, follower | Under 100 at other doors, 1,500 at its own | 61 and 1,003 at worst | Met |
| | No healthy attempt redone | None in 18 runs | Met |
| `idle` | 600 polls cost under 5% of a core, and no threads | 4.1% at worst; none | Met |
| | 20,000 polls leave the start delay as it was | The same | Met |
| Snapshots | Commit p99 within 2 times | `cycle`: 1.16 times at worst; `burst --rate 500`: 1.18 | Met |
| 5 s delete delay | Commit p99 within 2 times | `cycle`: 1.02 times at worst | Met |
| | | `burst --rate 500`: 1.8, 9.8 and 1.1 times | **Missed** in one run of three |
| `list` | One cell of 2 million files: p99 under 10 | 2.5 at worst | Met |
| | A whole table at 1 million files/s | 3.1 million at worst | Met |

Where Tamp falls short:

| Target | What limits it | Other designs that were tried |
| --- | --- | --- |
| `commit` | 600 slots each wait for about three entries, and a leader works on one core. | [More shards, acknowledging from the log's writer, huge pages](../where-a-round-trip-goes.md), [profile-guided builds](../following-the-bottleneck.md), [timed windows](../group-commit.md) |
| One cell | It has one leader. Each listing returns all of it, with the inputs of every running job: thousands of runs, a thousand times a second. | [Remembering encoded pages](../listings-without-messages.md#remembering-encoded-pages), which stayed; [slowing its writers](../table-turns.md#slowing-writers-that-are-ahead-of-their-jobs), which gained a tenth but delayed results |
| `burst` | It shares its cores with the store, so the ratio compares two sums of CPU, and only one has the merges and the coordinators. | [Another HTTP client, lower priority, fewer connections](../where-a-real-job-spends-its-cpu.md#what-we-tried) |
| p99 at 500 jobs/s | Both systems wait for a replicated sync. Half of PostgreSQL's p99 is under its own median. | [Overlapping entries](../overlapping-entries.md), which stayed; zeroing log files ahead; fewer messages |
| `burst` while deleting | The store frees 5,000 files a second on the disk that holds the logs, and syncs queue behind that. | [Fewer deletes at once, and fewer blocks for each object](../where-a-real-job-spends-its-cpu.md#deleting-and-snapshots), which both stayed; the store in memory, which gave 1.3 times in one pair |

## Against PostgreSQL

[The peers](../../peers/README.md) ran PostgreSQL 18.6. The chained one has Tamp's single round trip a job. A round is one run of the first command,
followed by `cycle --duration 5s --tables 1`, and that again with `--cells 1`.

```sh
cd peers
taskset -c 0-15 go run ./compare -rounds 1
taskset -c 0-15 go run ./compare -rate 500
```

![Jobs a second of each system, in each of six rounds](performance-rates.svg)

| Round | PostgreSQL: jobs/s, commit p99 | Chained | `commit` | `cycle` | One table | One cell |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 26,751, 20.0 | 47,603, 29.4 | 112,955, 11.3 | 52,426, 25.0 | 37,041, 25.7 | 22,944, 53.8 |
| 2 | 38,360, 18.7 | 47,629, 28.5 | 112,141, 11.5 | 49,480, 28.7 | 35,264, 25.9 | 21,946, 57.1 |
| 3 | 37,175, 16.2 | 44,031, 30.4 | 105,943, 13.1 | 40,491, 34.8 | 29,328, 34.0 | 20,095, 61.2 |
| 4 | 37,992, 17.2 | 45,415, 29.9 | 104,001, 12.9 | 45,465, 31.1 | 31,778, 28.8 | 20,658, 60.9 |
| 5 | 37,632, 18.2 | 42,976, 30.8 | 92,867, 13.8 | 40,546, 34.8 | 28,208, 34.3 | 20,088, 58.6 |
| 6 | 36,612, 19.0 | 47,462, 29.3 | 107,994, 12.6 | 44,141, 32.8 | 29,746, 31.0 | 21,467, 52.7 |
| Rate to PostgreSQL's: median round (worst) | | 1.22 (1.14) | 2.89 (2.47) | 1.20 (1.08) | 0.82 (0.75) | 0.56 (0.53) |
| To the chained one's | | | 2.32 (2.16) | 0.97 (0.92) | 0.68 (0.63) | 0.46 (0.45) |
| Write amplification | | | 1 | 1 | 1 | 3.65 to 3.74 |
| Worst backlog age, of all rounds | | | The whole run | 157 | 113 | 230 |
| Files retired a second | | | 650,000 to 791,000 | 364,000 to 472,000 | | |

In `commit` all jobs wait from the start. With `--listings 0`, one cell did 33,364 / 26,831 / 23,791 jobs/s in rounds 1, 3 and 5.

| At 500 jobs/s | Commit p50 | Commit p99 | Start p99 | Worst backlog age |
| --- | --- | --- | --- | --- |
| PostgreSQL | 1.13 / 1.42 / 1.34 | 2.01 / 2.53 / 2.65 | | |
| `cycle` | 1.26 / 1.32 / 1.44 | 1.99 / 2.10 / 2.32 | 5.8 / 6.0 / 6.6 | 12 / 13 / 13 |

## Against the baseline

[The first whole system](../baseline.md), ec89e15, had one shard. It ran before rounds 1, 3 and 5.

| | The baseline's jobs/s | Its commit p99 | Tamp's rate to it |
| --- | --- | --- | --- |
| `commit` | 30,248 / 30,055 / 31,902 | 35.3 / 34.8 / 32.8 | 3.73 / 3.52 / 2.91 |
| `cycle` | 18,336 / 18,584 / 18,597 | 50.4 / 48.1 / 48.9 | 2.86 / 2.18 / 2.18 |

## Other shapes

From here on, the rows of a table ran in turn, three times.

| `commit --jobs 200000` | Jobs/s | Commit p99 |
| --- | --- | --- |
| Defaults | 87,593 / 119,235 / 113,153 | 18.4 / 11.6 / 12.5 |
| `--shards 1` | 55,888 / 76,040 / 70,472 | 17.9 / 14.7 / 15.2 |
| `--zipf 0` | 104,386 / 123,322 / 113,618 | 13.0 / 10.6 / 11.8 |
| `--zipf 1.5` | 79,733 / 101,966 / 95,757 | 15.3 / 12.3 / 13.2 |
| `--tls` | 90,864 / 109,803 / 110,674 | 13.8 / 11.4 / 12.8 |
| `--sync-delay 4ms` | 43,340 / 47,715 / 45,887 | 24.8 / 23.7 / 25.2 |
| `--worker-processes 600`, on the same 16 cores | 21,284 / 24,490 / 25,294 | 76.8 / 59.9 / 58.4 |
| On 2 cores, 100,000 jobs | 23,549 / 24,210 / 22,484 | 57.3 / 62.5 / 62.7 |
| PostgreSQL on 2 cores, 50,000 jobs | 11,155 / 11,138 / 11,769 | 48.8 / 49.4 / 50.8 |

| `cycle`, with a write amplification of 1 | Jobs/s | Commit p99 | Worst backlog age |
| --- | --- | --- | --- |
| Defaults, with 4 or 5 snapshots | 44,586 / 46,385 / 43,285 | 29.7 / 30.5 / 32.5 | 120 / 117 / 155 |
| `--snapshot-bytes 1000000000000`, with none | 44,909 / 47,356 / 47,064 | 28.7 / 27.0 / 28.0 | 138 / 106 / 114 |
| `--delete-delay 5s`, which left 2.5 to 2.7 million files of garbage | 48,335 / 46,044 / 42,510 | 26.2 / 31.0 / 31.1 | 108 / 115 / 132 |
| `--duration 5s --runs-per-ingest 1`: ten ingests a job, in turn with the table above | 10,080 / 9,816 / 9,977 | 12.9 / 13.1 / 12.3 | 43 / 45 / 43 |

## Real files

Write amplification is 0.65.

| `burst` | Jobs/s | `store_jobs_per_s` | Commit p99 | Worst backlog age | Garbage left |
| --- | --- | --- | --- | --- | --- |
| Defaults: 40,000 jobs, flat out | 1,974 / 1,877 / 1,861 | 2,719 / 2,501 / 2,604 | 74 / 94 / 63 | Nearly the whole run | 400,000 |
| `--jobs 10000 --rate 500` | 499 / 499 / 500 | 2,672 / 2,650 / 2,357 | 4.0 / 3.9 / 4.3 | 25 / 12 / 21 | 100,000 |
| And `--snapshot-bytes 1000000`, with 15 or 16 snapshots | 499 / 500 / 500 | 2,423 / 2,244 / 2,276 | 4.7 / 4.5 / 4.6 | 39 / 49 / 13 | 100,000 |
| Or `--delete-delay 5s` | 500 / 499 / 500 | 2,305 / 2,219 / 2,435 | 7.3 / 38.4 / 4.8 | 81 / 390 / 26 | 29,590 / 37,100 / 30,390 |

Flat out, it retired 16,700 to 17,800 real files a second. After each run with the short delay, the store came to hold exactly the live files.

## Faults

`failover --duration 12s`, half of the default. A leader's run and a follower's shared the machine, on cores 0-15 and 16-31.

![The stall of each failover run, beside its target](performance-stalls.svg)

| `--fault` | Leader: `stall_ms` | Follower, with `--shards 1`: own door | Other doors |
| --- | --- | --- | --- |
| `kill` | 356 / 379 / 446 | 48 / 45 / 61 | 40 / 39 / 39 |
| `pause` | 779 / 795 / 769 | 783 / 773 / 787 | 61 / 36 / 59 |
| `cut` | 981 / 950 / 972 | 954 / 1,003 / 985 | 50 / 44 / 37 |

Up to 8 of a run's 60,000 jobs were granted again, and no attempt was redone. `rolling --duration 12s` stalled commits for 37 / 29 / 39 ms.

## A hot table, listings and idling

| Scenario | Figure | Runs |
| --- | --- | --- |
| `hot-table` | `hot_ms` | 98 / 101 / 110 |
| | `cold_commit_ms` p99 | 26.5 / 18.8 / 18.4 |
| | `hot_backlog_ms`, and cold jobs meanwhile | 947 / 985 / 974, and 472 / 491 / 486 |
| | `cold_start_ms` p99 | 87 / 104 / 87 |
| `list` | One cell, p99 | 2.5 / 2.5 / 2.5 |
| | Whole table, millions of files a second | 3.1 to 3.8, over nine listings |

| `idle --gap 1s`, 10 jobs; the two side by side | Share of a core, % | Start p50 | Worst start | Threads added |
| --- | --- | --- | --- | --- |
| 600 polls | 4.1 / 4.0 / 3.4 | 5.7 / 5.9 / 6.6 | 7.1 / 7.8 / 7.7 | 0 |
| `--slots 20000` | 4.5 / 3.7 / 3.8 | 5.7 / 5.1 / 6.1 | 9.1 / 6.9 / 7.0 | 0 |
