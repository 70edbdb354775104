# What the chain costs

Three alternating runs of 9b995ff and b52b16b, on 16 cores of a virtual machine whose host was noisy. Seeds were fresh, traffic skewed, and every run verified.

| | 9b995ff | With the chain |
| --- | --- | --- |
| `cycle --writers 6000 --duration 6s`, metadata only and no store, jobs/s | 16,190; 22,427; 24,943 | 24,259; 25,046; 20,557 |
| `burst --jobs 10000`, kilobyte files on `tamp store`, jobs/s | 757; 852; 974 | 1,106; 857; 761 |
| Its commit p99, ms | 131; 134; 99 | 146; 130; 150 |
| From its last commit until the garbage is gone, s | 2.3; 2.1; 2.4 | 6.9; 5.7; 4.3 |
| Jobs/s until then | 646; 722; 791 | 626; 574; 572 |

The rates of commits overlap. What the chain adds is a wait: a file is deleted only once the link that condemns it has settled, and a link is cut every 5 s.
That is 2 to 5 s at the end of any backfill, which is a fifth of this short one's rate, and a twentieth of one of 80 s. In three of those the garbage was gone 7.2 to 7.5 s after the last commit.

Not tried: cutting a link at once when a shard has condemned files and has nothing else to do. It would cost a PUT and a listing for each such round.

## Flat out

These are shares of the coordinators' CPU in `cycle --ship --writers 6000 --duration 15s`, from one profile each on six busy cores.

| | Before | With fewer large buffers | What changed |
| --- | --- | --- | --- |
| Making and sending links | 5.2% | 4.9% | The compressor's window is 1 MiB, and is no longer moved for each block. Links were 0.7% larger, in one pair. |
| Remembering unsettled ingests, on all replicas | 3.1% | 3.4% | |
| Reading links back | 2.5% | 1.5% | One buffer of the known size |
| Making the ballast | 2.5% | Under 0.5% | It is generated as it is sent |

Six pairs then ran at once, each on 16 quiet cores that it shared with its store. These are ratios to the build without the change.

| | Jobs/s | CPU for a job | Peak RSS |
| --- | --- | --- | --- |
| Fewer large buffers, 12 s | 1.00 / 1.02 / 0.95 / 0.99 / 0.98 / 1.00 | 0.99 / 0.99 / 1.03 / 0.97 / 1.01 / 0.99 | 0.84 / 1.06 / 0.99 / 0.86 / 0.93 / 0.94 |
| A ballast of only 64 KiB, to bound its cost, 8 s | 0.96 / 1.02 / 0.98 / 1.03 / 0.99 / 1.04 | 1.04 / 0.97 / 1.03 / 0.99 / 1.00 / 0.97 | 1.10 / 1.02 / 1.05 / 0.94 / 1.06 / 1.09 |

**Neither is faster.** We had blamed the ballast, which is written to the log's own disk. The buffers were kept for their memory, since a ballast took up to 64 MiB for each shard.
Length matters more than either: the unchanged build did 21,100 to 22,300 jobs/s in runs of 8 s, and 17,200 to 20,900 in runs of 12 s between them. So compare only runs of one length.
