# What the fixes cost

Three alternating runs on 32 quiet cores, with fresh seeds and skewed traffic, of 5179be2 and of 793d05f. The later fixes to the transport, snapshots and backups are not in these figures.

| | 5179be2 | With the fixes |
| --- | --- | --- |
| `cycle --duration 8s`, jobs/s | 9,966 (its host was busy); 22,452; 22,812 | 21,824; 23,112; 22,618 |
| `burst --jobs 10000`, jobs/s | 1,016 (the same); 1,430; 1,150 | 1,395; 1,243; 1,268 |
| `burst --jobs 600 --rows 10000`, jobs/s until the garbage is gone | 83; 99; 100 | 97; 99; 94 |
| Parquet's `BenchmarkSmallJob` on one core, ms | 0.93; 0.96; 0.89 | 1.09; 0.99; 0.96 |
| Parquet's `BenchmarkLargeJob` on one core, ms | 264; 255; 235 | 282; 309; 292 |
| Its output, MiB | 57.1 | 78.7 |

The coordinators' ranges overlap, although they now read every output. That was on loopback, so it says nothing of a real network.
Parquet merges take 6 to 15% longer by the median, and write more, since they no longer bring in deltas. Another table of metrics merged to 6.76 MB against 3.85 MB.

An earlier attempt to time Parquet gave nothing: all six runs of eight cases side by side passed their limit of five minutes.
The bugs' own files have the costs that were measured only on a busy machine, or not at all. With one replica, each write of the log takes two syncs.
