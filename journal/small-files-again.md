# Small files again

**Outcome.** A burst of kilobyte files ends 1.06 times as fast as in the sixth release, and leaves no orphans in `tamp store`. **The target of 1.5 is missed.** The cores are about 85% busy, and no part of the work is large.

## Where the time goes

`tamp-lab bench burst --jobs 40000` ran on 16 cores of a virtual machine, while the other release ran on its other 16. The halves swapped in each of six rounds, and every row was checked. This is the round in which the host disturbed least, which also had the largest gain.

| ms of CPU a job, until the last commit | The sixth release, be3313b1 | c09ac968 |
| --- | --- | --- |
| Writers and readers | 1.76 | 1.71 |
| Workers | 1.85 | 1.61 |
| `tamp store` | 2.36 | 1.97 |
| Three coordinators | 1.87 | 1.76 |
| Idle, or waiting for the disk | 1.06 | 1.07 |
| Seconds until the last commit, and then until the garbage is gone | 22.6 and 2.9 | 20.5 and 2.1 |

[The limit](where-the-time-goes.md) was counted as 2.3 ms a job, on a machine where the sixth release took 4.8. Here that release took 7.8, so the two sets of figures do not compare directly.

| Jobs/s until the garbage is gone, by round | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The sixth release | 1,059 | 1,344 | 1,343 | 1,385 | 1,497 | 1,567 |
| c09ac968 | 1,080 | 1,446 | 1,421 | 1,476 | 1,548 | 1,769 |
| Ratio | 1.02 | 1.08 | 1.06 | 1.07 | 1.03 | 1.13 |
| Seconds that the machine waited for its host's CPUs | 103 | 49 | 40 | 27 | 4 | 0 |

**Alternating runs said the opposite.** With the machine to itself, the sixth release did 1,431, 1,708 and 1,754 jobs/s, and c09ac968 1,541, 1,499 and 1,597. The machine waited 5, 0 and 0 s for its host in the first three, and 22, 26 and 11 s in the others. A profile showed no new cost, so we ran the two at the same time, where both meet the same host. A gain of this size is smaller than that machine's noise.

The fixes between the two, up to 219536b0, cost nothing that showed. In the one undisturbed pair of 30,000 jobs, the sixth release did 1,505 jobs/s and 219536b0 1,525. With `--packs`, on the other 16 cores, both did 1,715. The two disturbed pairs were 1,007 and 1,167 against 1,255 and 1,396.

## What was changed

The shares are of all the processes' CPU, in `perf` profiles of 15,000 jobs on six busy cores, one before and one after. The changes were not timed apart.

| Change | What the profile had | Afterwards |
| --- | --- | --- |
| The store's front answers before versitygw's router and its five middlewares | 2.8%, of which 1.2% made request ids | None |
| The store sends an object and its headers in one call, where a buffer of 4 KiB took two | 4.8% in its writes | 4.4% |
| A client looks at an idle connection without waking Go's monitor thread | 2.5% in workers' monitor threads | 1.8% |
| [A busy, close store gets no second copies](bugs/a-busy-store-passed-for-a-distant-one.md) | 170 to 610 orphans, and a wait for the sweep | None in any later run |

The shorter wait for the garbage comes from the collector, and some of the workers' gain from cheaper rows in sstables.

versitygw does not export its HTTP server, so the store takes it from a private field. The other way was a listener, TLS and a shutdown of our own. The front's answers now have no request ids, and a panic in it ends the store, where versitygw's middleware answered with an error.

## What failed

- **Opening all ten inputs at once,** so that a worker sleeps less often. It [lost once before](where-a-real-job-spends-its-cpu.md), when each request woke two more goroutines. Now it changed nothing: 2.11 and 1.96 ms a job in workers, against 2.07 and 2.09, while the writers moved as much.
- **Knowing a close store by its quickest answer alone.** A worker that starts in a burst sees no quick one for seconds.

## What stands in the way

1.5 times needs a third less CPU. These are the largest parts that are left, with what each could save by the profile. None was built.

| Part | Share | At most | Why not yet |
| --- | --- | --- | --- |
| Sockets and wake-ups for a job's 22 requests | About a quarter | 7%, if a worker sent its ten reads together on one connection | HTTP pipelining is safe only with a known server, so it would help `tamp store` alone |
| The coordinators' costs for each batch: messages, 1.8 syncs a job, and wake-ups | 15% | 7%, with batches twice as long | Each commit would wait longer |
| The client's parser of answers, its contexts and its signing | 6% | 3% | A dozen places, of 0.5% or less each |
| The store's index, and its MD5 for the ETag | 4% | 2% | The MD5 is stored, and other clients compare it |

All four together would give about 1.3 times the sixth release. Fewer objects would give more, and [packs](packs.md) with flushes already do that.
