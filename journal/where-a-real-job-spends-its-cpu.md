# Where a real job spends its CPU

**Superseded** by [cheaper requests](real-files.md). The changes here took the first release's burst of real files to 73% of what its store alone could do.

**Problem.** `burst` should reach 85% of `store_jobs_per_s`. It reached 36% at first, and about 48% once workers collected garbage less often.
The changes below took it to 64 to 68%, and [four more](#four-smaller-changes) to **about 73%**. That is a miss.

These are jobs/s of the store's own, from `taskset -c 0-15 tamp-lab bench burst --jobs 10000`, alternating, on a 32-core AMD EPYC virtual machine that ran nothing else.

| | First pair | Second | Third |
| --- | --- | --- | --- |
| Before, 91cf83b | 943 of 2,053 | 1,110 of 2,322 | 1,168 of 2,329 |
| After, 4285650 | 1,403 of 2,098 | 1,570 of 2,304 | 1,603 of 2,407 |
| Commit p99 in ms, before and after | 109, 140 | 72, 83 | 70, 53 |

One run of the full 40,000 jobs did 1,423 of 2,233. On a machine shared with other work, three runs reached 70, 62 and 50%.

## What limits it

The store shares its cores with everything else, so the ratio compares two sums of CPU. These are ms of CPU a job, from single runs on a shared machine that was about 1.4 times as fast:

| | Store | Its clients | Coordinators | Lab | Idle | All 16 cores |
| --- | --- | --- | --- | --- | --- | --- |
| The store alone | 2.47 | 1.27, in one process | 0.27, renewing leases | | 0.62 | 4.80 |
| `burst` before | 3.32 | 4.48, in 60 | 1.22 | 0.22 | 1.08 | 10.64 |
| `burst` after | 2.57 | 2.76, in 60 | 0.76 | 0.13 | 0.69 | 6.84 |

85% allows 0.85 ms a job more than the probe uses. The merge takes 0.7 ms, a quarter of a worker, and the coordinators and the lab's readers 0.6 more than during the probe.
So **workers whose requests cost no more than the probe's would reach 79%**. A faster client or store lowers that, since the probe gets the gain too.
The other 0.8 ms is the price of 60 processes, such as their monitor threads (8% of a worker), page faults (6%) and scheduling (5%).
With the store on 3 cores of its own and the rest on the other 13, the older code reached 84%: 455 of 540 jobs/s, in one run of 5,000 jobs.

**What is counted.** A job makes the probe's eleven requests and no more. The timed part also has each ingest's commit, 1,000 listings a second, new connections and the tail of the drain.
It has no uploads and no deletes. Two things fall on both sides:

- The leases of ingests that have not committed are renewed. That is about 6% of the CPU during the probe, and flatters the ratio.
- After 30 s each shard sweeps the store for orphans. In 3 s of a run of 40,000 jobs that was 8.5% of the store's CPU, mostly because versitygw reads a whole folder for each page.

The probe deletes its objects only afterwards. On ext4 without a journal, making a file steps over each inode that was freed lately, which had been 14% of the store's CPU.

## What we tried

Two runs of each, of 8,000 jobs, on the quiet machine. The first run of all met a cold machine.

| Workers | Jobs/s | Of the store's | Workers' ms a job | Kept |
| --- | --- | --- | --- | --- |
| As before | 955 / 1,260 | 46 / 53% | 7.9 / 5.9 | |
| Linux's `SCHED_BATCH` | 1,278 / 1,260 | 57 / 52% | 5.6 / 5.7 | Not then |
| `SCHED_BATCH` and nice 10 | 1,450 / 1,313 | 60 / 55% | 4.7 / 5.2 | No |
| `GOMAXPROCS=1` | 1,304 / 1,472 | 56 / 64% | 4.6 / 4.3 | Yes, while the load allows |
| `GOMAXPROCS=1` and `SCHED_BATCH`, as in all below | 1,521 / 1,395 | 64 / 57% | 4.1 / 4.5 | |
| And nice 10 | 1,620 / 1,416 | 66 / 60% | 3.7 / 4.1 | No: commit p99 was 172 and 222 ms |
| And GETs by fasthttp in place of minio-go | 1,478 / 1,331 | 52 / 53% | 3.7 / 4.2 | No: only the probe got faster, and it cannot cancel a request |
| And `GOMAXPROCS=2` in coordinators, `SCHED_BATCH` in the store | 1,519 / 1,402 | 63 / 59% | 4.1 / 4.3 | No |
| **And inputs opened in turn** | 1,851 / 1,783 | 74 / 72% | 3.5 / 3.6 | Yes, from a close store |

Neither winner is safe as a constant, so each follows a measurement:

- **Ten large merges need ten cores.** `internal/procs` looks at a worker's CPU every 100 ms. It gives back all cores at once, and takes them away after a calm second.
  It keeps one for each 16 slots, since a heartbeat may wait behind every merge of a processor.
- **Ten requests in turn to a remote store take 300 ms.** A merger remembers the shortest time in which it ever got an input, and opens one more at once for each 2 ms of it.
  A mean would not do, since a busy local store looks remote. The shortest was 0.17 to 0.3 ms in each of 60 workers, flat out.

What we kept is about five points under the best row. That row had `SCHED_BATCH` too, and ran on another machine of the same kind; we did not separate the causes.

Earlier, a throwaway driver ran the merger with no coordinator, at a load average of 70. Letting **the heap grow by 32 MiB at least** took a worker from 5.9 to 5.1 ms a job, and stayed.
A limit of 16 connections gave 5.7, and an HTTP client that works on the caller's goroutine 4.7.

**Wrong guesses.**

- We had dropped opening in turn as no gain, and alone it is none: 1,571 and 1,631 jobs/s against 1,762 and 1,676. With processors to spare, each of ten answers wakes threads of its own.
- `SCHED_BATCH` once took a worker from 4.65 to 3.0 ms on the shared machine. The quiet one did not bear that out.
- Signing is 9% of a worker, opening sstables 7% and collecting garbage 1%. None is worth code of our own.
- The coordinators are not what is waited for: jobs queue for seconds while commits take tens of milliseconds.

## Deleting and snapshots

Commit p99 should stay within twice the plain run's. These ran on the quiet machine at `--rate 500`, with 10,000 jobs unless stated, and all held that rate.

| | Commit p99, ms | Garbage left | |
| --- | --- | --- | --- |
| Plain | 5.2 / 6.1 | 100,000 | |
| `--snapshot-bytes 1000000`: 14 snapshots on the busiest node | 5.7 / 5.4 | 100,000 | Met |
| `--delete-delay 5s` | 35.8 / 11.5 | 52,790 / 41,020 | **Missed**: 6.8 and 1.9 times |
| The same, 40,000 jobs | 12.5 | 39,870 | The store was exact 10 s after the last job |
| The same, 10,000 jobs at 91cf83b | 31.9 | 52,760 | |

The store and the three logs share one ext4 disk, mounted with `discard` and without a journal. There an unlink waits for the disk, and a log's sync queues behind it.
With the store's folder in memory and the logs on the disk, one pair of 8,000 jobs on the shared machine gave 7.2 ms plain and 9.5 ms with the delay, or 1.3 times.
A loop of `fdatasync` beside threads that unlink, twice:

| Threads | 0 | 1 | 2 | 3 | 6 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Unlinks a second | | 3,200 | 5,700 | 6,500 to 6,700 | 7,900 to 8,300 | 9,200 to 11,700 |
| Sync p99, ms | 0.4 / 0.5 | 0.7 / 0.6 | 0.7 / 0.6 | 0.9 / 1.0 | 1.3 / 4.0 | 2.0 / 5.1 |

500 jobs/s need 5,000 unlinks a second, which is over half of what this disk can do. The collector used to split even a small round into four requests, twelve over three shards.
It now sends whole pages, and so has one request in flight until it falls behind. In the run with 35.8 ms it did fall behind. With one run of the older code, we have not shown a gain from end to end.

**Slow exits** had the same cause: the lab removed its store's files one at a time, which took 32 s after 8,000 jobs. It now removes 64 at once, which took 10 s. The disk allows no more than about 10,000 a second.

## Four smaller changes

`burst --jobs 6000`, by [the same method](overlapping-entries.md) as for overlapping entries. The last four rows each lack one change of the group.

| | Jobs/s | Of the store's, % | Workers' ms a job |
| --- | --- | --- | --- |
| Before, be25f4f | 1,645 / 1,411 / 1,537 | 67 / 67 / 70 | 4.56 / 5.27 / 4.88 |
| The group, 2e25ae1 | 1,977 / 1,874 / 1,682 | 78 / 74 / 73 | 3.51 / 3.74 / 4.17 |
| Without [direct socket calls](idle-wake-ups.md) in clients and the S3 adapter (7d3d466) | 1,857 / 1,733 / 1,613 | 74 / 72 / 70 | 3.83 / 4.13 / 4.38 |
| Without fetching all inputs before reading any (1f63ba1) | 1,924 / 1,869 / 1,675 | 77 / 73 / 69 | 3.87 / 3.93 / 4.36 |
| Without `SCHED_BATCH` in workers (43daea0) | 1,889 / 1,953 / 1,475 | 70 / 73 / 67 | 3.75 / 3.63 / 4.80 |
| Without attributes that fit in the inode (1e63a3f) | 1,717 / 1,721 / 1,737 | 72 / 72 / 76 | 4.02 / 3.98 / 3.91 |

The first two save 5 to 9% of a worker each, and add no second path. The other two were unclear, so they ran six more rounds:

| | Jobs/s | Of the store's, % |
| --- | --- | --- |
| With both | 1,583 / 1,800 / 1,826 / 1,727 / 1,741 / 1,823 | 70 / 75 / 74 / 70 / 71 / 70 |
| Without `SCHED_BATCH` | 1,521 / 1,626 / 1,752 / 1,660 / 1,643 / 1,686 | 66 / 70 / 71 / 71 / 70 / 70 |
| Without short attributes | 1,563 / 1,764 / 1,799 / 1,617 / 1,621 / 1,812 | 73 / 76 / 74 / 76 / 73 / 76 |

`SCHED_BATCH` adds 4 to 11%, now that a worker has one processor, and stays. Short attributes speed the store alone more than the whole, so they **lower the ratio** by about three points.
They stay for deleting: an object without a block of attributes frees one block fewer, on a disk where syncs queue behind that.

| `--jobs 6000 --rate 500`, commit p99 in ms | Plain | `--delete-delay 5s` | Three more rounds of that |
| --- | --- | --- | --- |
| Before, be25f4f | 3.7 / 5.0 / 4.0 | 6.3 / 15.6 / 9.5 | |
| The group | 3.1 / 3.8 / 3.6 | 3.8 / 19.6 / 4.9 | 4.6 / 3.7 / 4.4 |
| Without short attributes | | 5.8 / 5.2 / 7.0 | 14.9 / 10.6 / 4.8 |

They won five pairs of six, but the worst run of all had them. The garbage left was 29,000 to 31,000 files with them, and 34,000 to 41,000 without.
