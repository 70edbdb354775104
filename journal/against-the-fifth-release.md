# What has changed since the fifth release, on one machine?

Each gain had been measured at its own commit, on the load that it was made for. These runs time one late commit, d8d5acc7, on the main loads. **Small files drain 2.3 times as fast, a mix of large files takes a third less CPU, and the highest rate of metadata has not changed.** Each of those misses its target. On SeaweedFS, packs with flushes meet theirs.

## Method

A model that wrote none of the code ran `taskset -c 0-15 tamp-lab bench SCENARIO --seed N --json`, built at each commit, on an otherwise idle AMD EPYC virtual machine of 32 cores with ext4.
The releases alternated, the fifth first, with no warm-up. Each pair shared a fresh seed. The fifth release is cea13d4a, or for `metrics` [d11e688a](baseline-of-large-files.md). No run was repeated or left out. Each passed its own checks, but for one under "With packs". Figures are in the order of the runs.

## Small files

| `burst --jobs 30000`, seeds 738211 to 738213 | d8d5acc7 | The fifth release |
| --- | --- | --- |
| Jobs/s, until the last commit | 2,065; 2,117; 2,062 | 903; 988; 947 |
| Jobs/s, until the garbage is gone | 1,707; 1,770; 1,723 | 764; 763; 800 |
| Seconds from the last commit until then | 3.0; 2.8; 2.9 | 6.1; 9.0; 5.8 |
| Commit p99, ms | 55; 54; 50 | 119; 109; 160 |
| The median listing, ms | 11.4; 12.2; 12.6 | 7.6; 7.0; 9.3 |
| Coordinators' CPU for each job, ms | 1.6; 1.5; 1.6 | 2.9; 2.5; 2.6 |

The target was 2.5 times, and the medians differ by 2.26.

### With packs

With `--packs` and seeds 738251 to 738253, d8d5acc7 did 1,625, 1,544 and 1,680 jobs/s until the garbage was gone, with a commit p99 of 48, 58 and 53 ms. That is no faster than without packs, and the target was 3 times the fifth release.

These runs give no fair ratio, since the host was busy. They waited 6 to 21 core seconds for it, and the fifth release's runs between them 83 to 366. A limit of 70 s ended that release's first run before its checks, and its second just after them. Its second and third did 560 and 612 jobs/s.

### On SeaweedFS

`burst --store seaweedfs --packs --flush 500 --kill-leader-after 8s --jobs 12000` ran on SeaweedFS 4.18, which shared the 16 cores. The fifth release has no packs, so these runs alternated with nothing. MinIO was not run again.

| Seeds 738241 to 738243 | d8d5acc7 |
| --- | --- |
| Jobs/s, until the last commit | 881; 911; 863 |
| Jobs/s, until the garbage is gone (target 500) | 699; 692; 703 |
| Commit p99, ms (target 3,000), and the slowest commit | 134; 138; 125, and 193; 239; 334 |
| A start's median, s, and its p99 | 3.5; 4.0; 3.9, and 10.3; 10.4; 10.8 |

The lab times a start from when its flush was due, so that includes making and uploading 500 files. These runs do not show whether a job waited beside an idle slot.

## Large files

| `metrics --cells 28 --deep-cells 4 --deep-files 100`, seeds 738221 to 738223 | d8d5acc7 | The fifth release |
| --- | --- | --- |
| GB ingested | 3.75; 3.83; 2.95 | 3.81; 3.85; 3.04 |
| Seconds until the garbage was gone | 18.7; 21.9; 18.6 | 24.5; 29.5; 23.2 |
| Files retired a second, over that time | 34.0; 28.9; 34.3 | 25.9; 21.4; 27.5 |
| Workers' CPU seconds for each GB | 29.0; 30.6; 25.5 | 43.4; 44.1; 37.0 |
| Dollars for a million GB | 2,506; 2,463; 3,101 | 2,697; 2,920; 3,143 |
| The coordinators' share of that | 48%; 48%; 49% | 39%; 41%; 41% |
| Bytes written for each byte | 0.99; 0.99; 0.99 | 1.01; 1.03; 1.01 |
| Runs at rest | 1; 1; 1 | 1; 1; 1 |
| The largest worker's memory, MiB | 3,114; 3,086; 2,854 | 3,739; 3,741; 2,401 |

The fifth release's second run waited 48 core seconds for its host, and the other five under one, so its times may be too long.
The targets for CPU are a fifth where the time leads the key, and half for deep cells where the series does. This mix has both and tests neither by itself, but its two thirds is above both.
The bill was to halve, and fell by 1 to 16%. Writers' and workers' requests cost 18 to 27% less, while the coordinators' own cost up to 15% more. That rise was not traced. A run of 32 jobs gives those requests far more weight than [a long backfill](the-bill-for-a-backfill.md) does.

## Metadata only

| `cycle --ship --writers 6000 --duration 55s`, seeds 738231 to 738233 | d8d5acc7 | The fifth release |
| --- | --- | --- |
| Jobs/s | 27,959; 27,446; 29,221 | 26,459; 27,758; 28,801 |
| Commit p99, ms | 45; 44; 46 | 56; 44; 45 |
| The median listing, ms | 9.9; 9.7; 9.1 | 11.0; 10.1; 9.4 |
| Coordinators' CPU for each job, µs | 374; 380; 353 | 394; 372; 356 |
| A coordinator's peak memory, MiB | 4,382; 4,411; 4,491 | 4,244; 4,354; 4,260 |

The target was 1.5 times, and the medians differ by 1.01. The coordinators kept 10.3 cores busy and the lab 4.2, in both releases. PostgreSQL was not run again.

| `cycle --rate 500 --clients 600 --ship`, seeds 738211 to 738213 | d8d5acc7 | The fifth release |
| --- | --- | --- |
| The three coordinators' cores | 2.09; 2.02; 2.02 | 2.52; 2.22; 2.34 |
| Commit p99, ms | 14.3; 13.9; 14.0 | 18.3; 19.2; 17.5 |
| The median listing, ms | 4.0; 4.1; 3.8 | 1.5; 1.5; 1.5 |
| A listing's p99, ms | 9.5; 8.6; 8.7 | 21.0; 16.9; 20.5 |

The target was half the CPU, and it takes 0.86 at the median. The tails are shorter, but the median listing takes 2.7 times as long. [Beats](beats.md) has that design.
