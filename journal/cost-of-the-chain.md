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
The cycle had no store, so what shipping costs at 20,000 jobs/s is not measured.
