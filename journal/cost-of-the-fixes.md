# What the fixes cost

Four alternating runs on 32 quiet cores, with fresh seeds and skewed traffic, of 5179be2 and of 2611cf1, which has the checks of memory.

| | 5179be2 | With the fixes |
| --- | --- | --- |
| `cycle --duration 8s`, jobs/s | 20,115; 22,767; 23,536; 23,389 | 22,119; 22,238; 22,345; 23,161 |
| `burst --jobs 10000`, jobs/s | 1,244; 1,343; 1,346; 1,198 | 1,328; 1,275; 1,262; 1,285 |
| The same, until the garbage is gone | 903; 912; 994; 924 | 866; 915; 976; 974 |
| Parquet's `BenchmarkSmallJob` on one core, ms | 0.87; 0.91; 0.98; 0.87 | 0.94; 0.87; 0.88; 0.85 |
| Parquet's `BenchmarkLargeJob` on one core, ms | 230; 236; 239; 224 | 292; 277; 277; 275 |

All ranges overlap but that of the large Parquet merge, which takes 19% longer by the median. The whole runs took 5% more CPU.

The backfill through a leader's crash, in three alternating runs of 5179be2 and 139a7d1, took 80.2 to 80.3 s in all six. Commit p99 was 40, 43 and 45 ms before, and 39, 37 and 35 ms after.
The slowest starts were 250, 295 and 287 ms, and 276, 283 and 290 ms. CPU was 1,037, 1,165 and 997 s, and 1,141, 1,191 and 1,089 s: 10% more by the median.

## Earlier

Three alternating runs on 32 quiet cores, with fresh seeds and skewed traffic, of 5179be2 and of a later commit: 737d09f for the first two rows, and 793d05f for the rest.

| | 5179be2 | With the fixes |
| --- | --- | --- |
| `cycle --duration 8s`, jobs/s | 20,395; 22,540; 23,249 | 21,490; 21,825; 23,715 |
| `burst --jobs 10000`, jobs/s | 1,308; 1,332; 1,315 | 1,309; 1,296; 1,202 |
| `burst --jobs 600 --rows 10000`, jobs/s until the garbage is gone | 83; 99; 100 | 97; 99; 94 |
| Parquet's `BenchmarkSmallJob` on one core, ms | 0.93; 0.96; 0.89 | 1.09; 0.99; 0.96 |
| Parquet's `BenchmarkLargeJob` on one core, ms | 264; 255; 235 | 282; 309; 292 |
| Its output, MiB | 57.1 | 78.7 |

The coordinators' ranges overlap, although they now read every output. The first two runs together took 4% more CPU by the median. That was on loopback, so it says nothing of a real network.
Parquet merges take 6 to 15% longer by the median, and write more, since they no longer bring in deltas. Another table of metrics merged to 6.76 MB against 3.85 MB.

An earlier attempt to time Parquet gave nothing: all six runs of eight cases side by side passed their limit of five minutes.
The bugs' own files have the costs that were measured only on a busy machine, or not at all. With one replica, each write of the log takes two syncs.

## After more fixes

The fourth release and this one ran in turn on 16 cores of one otherwise idle machine, three times each, before the last few fixes. Every run verified.

| Jobs/s, in the order of the runs | The fourth release | This one |
| --- | --- | --- |
| `bench cycle --ship --duration 7s` | 12,558; 12,778; 15,378 | 13,600; 17,999; 13,762 |
| `bench burst --jobs 10000` | 839; 1,038; 742 | 937; 1,147; 831 |

The runs of one release differ by more than the releases do, so these show no cost, and would not show one of a tenth. Ranged listings, deletions in tables with categories, and table restores do more work than before, and were not timed.

## Text, listings and Iceberg

The fourth release and cf1c4402 ran in turn on an otherwise idle machine.

| In the order of the runs | The fourth release | cf1c4402 |
| --- | --- | --- |
| Merging the peers' `strings`, finely interleaved, on one core, ms | 1,214; 1,261; 1,236 | 1,306; 1,421; 1,257 |
| The same in stretches | 1,222; 1,277; 1,215 | 1,266; 1,300; 1,243 |
| Parquet's `BenchmarkLargeJob`, ms | 281; 345; 309 | 287; 291; 290 |
| `BenchmarkFilteredListing -hours 1000`, one hour, ms | 13.4; 14.1; 13.9 | 11.6; 12.8; 12.5 |
| Iceberg appends a second, by 100 writers on four cores | 122; 109; 126 | 119; 114; 126 |

Merges of text, which is now checked for UTF-8, take 4 to 6% longer by the median.

## After the last fixes

The fourth release and 050c3d9a ran in turn on 16 cores of an otherwise idle machine.

| Jobs/s, in the order of the runs | The fourth release | 050c3d9a |
| --- | --- | --- |
| `bench cycle --ship --duration 7s` | 12,932; 17,508; 18,237 | not kept; 18,290; 19,231 |
| `bench burst --jobs 10000` | 954; 1,072; 1,107 | 1,120; 1,147; 1,079 |

They show no cost. One figure was cut from the saved output. The backfill of 40,000 jobs through a leader's crash took 80.2 s in one run, with a commit p99 of 46 ms, and verified.
