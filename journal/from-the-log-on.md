# The cycle from the log on

**Decision (stands).** A cell that is being written stays in its slab through sweeps and checkpoints, and a job there needs no search of the tree. Followers apply as before, and planning stays on the shard's loop: both other designs were built, and gained nothing.
A catalog of 20 million files now carries about twice the jobs. One table is still far from 40,000 jobs/s.

## The problem

Offered 20,000 jobs/s, a catalog of 20 million files did 8,700 on 32 cores, where an empty one did 21,000. One table did about half of what 4,000 did.

All machines here were virtual, and shared their hosts. The same build varied by 20% within minutes, so compare only figures in one table.

## What the profiles showed at size

An eighth of the load on three shards and four cores fell behind as the whole did, in a run of a minute.

| Share of the coordinators' CPU | Cause |
| --- | --- |
| 15% | Asking whether an entry's pages were in memory. Each miss abandoned the attempt and started a goroutine, and the whole entry was tried again. |
| 13% | Sweeps and cleaning. Each sweep put the runs of unfinished jobs in pages. Those jobs then copied more pages, which brought the next sweep sooner. |
| 5% | The rule of space, which read every cell that was being written again each 300 ms |
| 20%, within those and the apply | Searching trees. A saved index was walked entry by entry, and each item was looked for in up to three of Go's maps. |

With the first two mended, the eighth kept up. **The whole still fell to 9,000 jobs/s after 20 s, with cores idle.** Writers wait for their answers, so all 40,000 of them gathered on the slowest shard. That had 8,192 slabs, so nearly every ingest then copied a page, and it stayed the slowest.
The eighth had only 5,000 writers, and could not show this.

## Each change

This is that shard by itself, on four cores, with one change switched off at a time. The eight ran at once, three times, and passed their checks.

```sh
GOMEMLIMIT=2GiB tamp-lab bench scale --tables 1 --files 2000000 --big-files 0 --shards 1 --nodes 1 --replicas 1 --rate 0 --listings 1350 --jobs 70000 --delete-delay 10s --no-faults
```

| Without | Jobs/s | CPU for a job, µs |
| --- | --- | --- |
| Nothing | 4,401 / 5,238 / 4,994 | 388 / 319 / 334 |
| Up to 65,536 slabs, by the shard's budget | 2,125 / 2,222 / 2,302 | 796 / 747 / 716 |
| Slabs that outlast sweeps. A checkpoint's root has their runs. | 2,553 / 2,838 / 2,893 | 656 / 604 / 586 |
| Trying the rule of space only once ingests could have brought it on | 3,777 / 3,965 / 4,099 | 456 / 424 / 418 |
| A slab that remembers the run before it | 4,149 / 4,786 / 4,354 | 405 / 342 / 385 |
| Seeing at once that an ingest into a slab is ready, and a leader that does not ask twice | 4,215 / 4,982 / 4,769 | 402 / 330 / 344 |
| Reading from the kernel's cache on the loop, with `RWF_NOWAIT` | 4,376 / 5,029 / 4,848 | 395 / 332 / 344 |
| Listings that find a slab by its hash, and do not copy the tree | 4,436 / 5,045 / 4,883 | 384 / 329 / 341 |

This catalog nearly fits in Tamp's own cache, so it understates `RWF_NOWAIT`. On the eighth, reads off the loop fell from 277,000 to 7,500, with the change to sweeps too.

Reading an ingest's files once, and a job's inputs once, took `BenchmarkReplay` from 36.9 / 30.7 / 33.1 µs to 32.3 / 24.6 / 28.5, in pairs that ran at once.
Four changes were not timed alone: offsets in a saved index, flat maps for held items, smaller first steps of a sweep, and packed unsettled ingests. The last took that benchmark from 27 allocations a job to 10.

**Mistakes on the way.** A slab may be flushed with no change to its table, so a root could have named pages that had been freed. The pool now reports such tables.
A leader that trusted its first look at *every* command waited for the disk in 4 of 180 simulations, since the needs of imports and backups change with the state.
And we first skipped the rule of space only for new cells, having misread the workload: its jobs go to old ones.

## What did not help

| Design | With | Without | Commit |
| --- | --- | --- | --- |
| Followers apply a megabyte or half a second at a time: jobs/s of `cycle --writers 6000`, on 16 cores each, at once | 18,968 / 19,253 / 18,215 | 18,410 / 18,400 / 18,513 | 45c248b2 |
| Its CPU for a job, µs | 461 / 422 / 433 | 468 / 437 / 437 | |
| Such batches sorted by cell: µs in `BenchmarkReplay` | 22.2 / 23.5 / 18.5 | 21.1 / 20.0 / 24.2 | The same |
| A filled block is judged on another goroutine: µs of the loop in `BenchmarkLead`, at once | 45.0 / 45.2 / 58.1 | 49.8 / 48.7 / 58.1 | 14c1c6c6 |

The two followers' apply is only 12% of the coordinators' CPU in `cycle`, and prefetching had already taken most of what batches could give. The 2% is not worth a slower failover.
The sorted batches are a stand-in: a log in which each cell's commands are already adjacent. A real sort would have to keep the order of positions and tokens.

We had estimated planning at a third of a busy table's loop. Choosing runs is 9% of it, and checking afterwards that nothing has changed costs much of that again. With a real node the difference was lost in the noise.

## One table

The leader's loop was not the first limit. A backlog went one entry of 2,048 commands at a time, so 6,000 writers went round in three batches, and most stages were idle at any moment.
These are jobs/s of `cycle --tables 1 --writers 6000`, two at a time on 16 cores each.

| Commands in an entry; in flight | Jobs/s | Commit p99, ms |
| --- | --- | --- |
| 2,048; 2,048 | 10,238 / 11,288 / 10,736 | 68 / 46 / 43 |
| 512; 2,048 | 13,156 / 15,182 / 13,968 | 172 / 62 / 69 |
| 256; 4,096 | 15,511 / 14,970 / 13,796 | 53 / 66 / 79 |
| 512; 6,144 | 16,583 / 15,196 / 14,377 | 61 / 65 / 67 |
| 2,048; 6,144 | 15,406 / 14,637 / 14,838 | 49 / 53 / 54 |

The first row was the rule. We took the second, since another table waits behind no more than before. It was then timed by itself in six pairs, which swapped halves of the machine.

| | Entries of 2,048 | Of 512 |
| --- | --- | --- |
| One table, jobs/s | 12,700 to 13,800 | 16,200 to 18,200: 1.32 / 1.34 / 1.33 / 1.24 / 1.31 / 1.36 times |
| Its commit p99; ingest p99, ms | 35 to 46; 98 to 117 | 47 to 59; 65 to 77 |
| Its slowest start, ms | 226 to 260 | 311 to 346 |
| Flushes of 200 into 4,000 tables, jobs/s | 23,900 to 33,900 | 1.13 / 1.01 / 1.03 / 1.08 / 0.97 / 1.02 times |
| `hot-table --duration 4s`: 10,000 results, ms | 187 to 279 | 167 to 284 |
| Other tables meanwhile: commit p99; slowest start, ms | 16 to 51; 56 to 89 | 13 to 70; 53 to 77 |

So a busy table's own commits and starts wait about a third longer, at a third more jobs.

## The roofline

**One table.** 40,000 jobs/s leaves the leader's loop 25 µs a job. It takes 41 to 58 on these machines, which allows about 20,000.

| Share of that loop | |
| --- | --- |
| A job's result | 21% |
| Receiving and queueing | 14% |
| Ten ingests | 14% |
| Planning | 14% |
| Prefetching | 9% |
| The grant | 7% |
| Cutting, and Raft | 7% |
| Sweeps, checkpoints, timers and the rest | 14% |

No function takes over 8% by itself. [The apply's floor](apply-and-cache-misses.md#the-floor) is 9 to 14 µs, against about 27 here. Even at that floor the loop would miss 25 µs, so the target needs one table's cells applied on several cores, behind one order of tokens and positions. That was not built.

**At size.** 32 cores at 20,000 jobs/s give each job 1,600 µs. The coordinators took 1,011 and the lab 317. A job in an empty catalog took about 360, with a tenth of the listings.
The apply is 22% of the coordinators' part, system calls 10%, Go's collector 9%, sweeps and cleaning 8%, and listings 8%.
The machine is then three quarters full, and commit p99 misses 100 ms. The busiest shard by itself, at its share of 3,400 jobs/s and with a store, had 50 ms in one run.
