# What the fixes cost

Three alternating runs on 16 quiet cores, with fresh seeds, of 5179be2 and of the code once the worst losses were fixed. Later fixes to the guards, the collector and the doors are not in these figures.

| Jobs/s | 5179be2 | With the fixes |
| --- | --- | --- |
| `cycle` | 17,266; 18,336; 20,703 | 17,694; 19,479; 19,216 |
| `burst --jobs 10000`, until the garbage is gone | 832; 873; 907 | 851; 886; 836 |

The ranges overlap. An attempt to time Parquet merges gave nothing: all six runs of eight cases side by side passed their limit of five minutes.
One table of metrics merged to 6.76 MB against 3.85 MB, since merges no longer bring in deltas. With one replica, each write of the log takes two syncs.
