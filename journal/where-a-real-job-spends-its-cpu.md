# Where a real job spends its CPU

**Problem.** `burst` should reach 85% of `store_jobs_per_s`. It reached 36%: 696 of 1,940 and 681 of 1,882 jobs/s. It now reaches 49 to 59%: 1,032 of 2,114 and
953 of 1,617. That is a miss. All runs had 8,000 to 12,000 jobs, on 16 cores that others were using too, and they did not alternate. CPU per job is steadier than the rates.

| ms of CPU a job (the run at 1,032) | Store | Its clients | Coordinators | Lab |
| --- | --- | --- | --- | --- |
| The store alone | 3.7 | 2.1, in one process | | |
| `burst` | 5.1 | 6.5, in 60 processes; 8.1 to 8.3 at first | 1.9, with 1,000 listings a second | 0.4 |

**What limits it.** The store shares its cores with everything else, so the ratio compares two sums of CPU. 85% allows 6.8 ms a job, and the store takes 5.1 of them.
The probe's own requests, with no merge and no coordinator, cost 4.3 ms from 60 processes against 1.7 from one, and reached 80% of the one's rate. A process that does 17 jobs a
second goes to sleep between its events: scheduling is a quarter of a worker's profile, and reading, merging and writing rows about a fifth.

With the store on 3 cores of its own and the rest on the other 13, `burst` reached **84%**: 455 of 540 jobs/s, in one run of 5,000 jobs.

**Is the store's figure the store's?** It is a lower bound. The probe makes the same eleven requests, but its client takes over a third of the CPU, and the held leases are renewed meanwhile.
It gets a job's inputs in turn, on 600 connections, where workers open up to 6,000.

The probe also deleted its objects just before the clock started. On ext4 without a journal, making a file steps over each inode that was freed lately, and
that was 14% of the store's CPU in a short run. The lab now deletes them afterwards. The run at 1,032 has that change, and the one at 953 does not.

## What we tried

A throwaway driver ran the real merger against `tamp store`: 60 processes of 10 slots, and no coordinator. Workers' ms of CPU a job, at load averages of about 70 and 250:

| | 70 | 250 | Kept |
| --- | --- | --- | --- |
| Go's defaults | 5.9 | | |
| **The heap grows by 32 MiB at least** | 5.1 | 7.4 / 7.2 | Yes. Collecting fell from 20% of a worker's profile to about 4%. Large heaps follow the coordinator's rule. |
| And inputs opened in turn | 5.5 | | No gain |
| And at most 16 connections | 5.7 | | No gain |
| And an HTTP client that works on the caller's goroutine | 4.7 | | No |
| And both that client and inputs in turn | 4.3 | 6.5 / 6.3 | No: a tenth of a worker does not buy our own pooling, proxies and TLS, and the probe gained more (1.67 to 1.35) |
| And `GOMAXPROCS=2` | 4.2 | 6.6 / 6.7 | No |
| And `GOMAXPROCS=1` | | 4.9 / 5.5 | No: ten slots of large merges need ten cores. The manual says to run one worker on a machine. |

**Wrong guesses.** Signing is 4 to 6% of a worker. The coordinators are not what is waited for: jobs queue for seconds while commits take tens of milliseconds.

## With a 5 s delete delay

At 500 jobs/s, garbage stayed at 32,000 to 37,000 files for 16 s, of which 25,000 are the delay's own. It rose to 52,000 in the last 4 s, when commit p99, which had been 6 to 24 ms, was 352 ms.
Other work on the machine may explain that, and so may the freed inodes; we did not find out. The store was exact 12 s after the last job. The store used 7.6 ms of CPU a job.
In a pair of runs of 5,000 jobs, one after the other, commit p99 was 34.6 ms without deleting and 38.9 ms with it, and 35,690 files were left at the end.
