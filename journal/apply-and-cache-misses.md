# The apply waits for memory, so it prefetches

**Decision (stands).** The apply looks at commands a batch ahead and prefetches what they need. Its hot maps are flat, a job is one allocation, and jobs' outputs
enter the tree 64 at a time. A coordinator asks Linux for huge pages. This overturns the two trials that found no gain in those, in [slabs](slabs.md) and
[following the bottleneck](following-the-bottleneck.md).

## The problem

Every replica applies ten ingests, a grant and a result for each job. `BenchmarkReplay` said 23 µs, and a profile of `tamp-lab bench cycle --writers 6000` said 56 µs on a follower
and 78 on a leader: 37% of the coordinators' CPU. The benchmark had one shard and entries of 200 commands. A real node has 24 shards, whose entries of about 25 commands
take turns with everything else on any core. So each entry finds nothing in the caches, and a load that misses them takes about 300 ns on these virtual machines.
The benchmark now has that shape (05f35de), and then read 33 to 48 µs on a busy machine.

## The floor

These are estimates from the code, for one job on one replica.

| What must be touched | Cache lines |
| --- | --- |
| The entry's bytes | 37 |
| The slab: written, read by the grant, read by the result | 105 |
| Tables, slabs' headers and the slots of maps | 110 |
| The job, verdicts, garbage and a share of a page | 40 |

One after another those 290 lines would take 87 µs, and with 16 in flight about 5. The instructions take about 9 µs: that was the best run of the benchmark with ten tables and 15 cells.
So the floor of this design is about 9 to 14 µs, by how well the two overlap.

## What was changed

| Change | Why |
| --- | --- |
| Four short passes over 32 commands, each prefetching one pointer further | The old look-ahead used loads, covered only ingests, and parsed each result twice. A real prefetch does not block, and can fetch a buffer's free room. It is ten lines of assembly for each processor. |
| `flatmap` for tables, slabs, leases, verdict pages and reserved positions | Go's map follows three or four pointers, and none can be prefetched |
| A table's hot fields side by side, with copies of its spec's | An ingest read the spec and then the policy |
| No heap of leases | Removing one touched several others. Nearly all close long before their deadline, so they are searched only when the earliest comes. |
| A job holds its lease, its span and its positions | One allocation, and one prefetch |
| A job's output stays in its slab, and 64 are flushed together | Each job searched the tree and copied a page. With 8 at a time the benchmark was 5 to 15% slower. |
| No search of the tree for a cell beyond its last window | Most new cells are |
| Garbage starts a new chunk | It was copied to a larger one |
| The ranking of tables is brought up to date when it is read | It moved a table five times in each job |
| The entry is not copied, and results leave out their usual fields | 2.4 kB less is allocated for a job, and 5% fewer bytes are logged |
| A reader puts slabs into its own copy of the tree | A listing used to flush them, and those cells' jobs then took the slow path |

They were built together, and only those with figures were timed apart.

| A quiet machine, three alternating runs | 05f35de | 3db01e3 |
| --- | --- | --- |
| `BenchmarkReplay`, 120,000 jobs, small pages: µs a job | 29 / 27 / 32 | 20 / 21 / 21 |
| Its allocations and logged bytes for a job | 18; 2,495 | 10; 2,386 |
| A follower's apply in the profile of `cycle --writers 6000` (16 cores, data in memory): µs a job | 55 / 43 / 50 | 25 / 23 / 25 |
| A leader's, with the planner's notes and the answers | 72 / 60 / 69 | 39 / 36 / 39 |
| The apply's share of the coordinators' CPU | 39 / 42 / 42% | 32 / 31 / 30% |

The last three rows include huge pages, and other changes to the commit path landed between the two commits. The older benchmark had each entry's bytes in the cache, which favours it.

A run of a bulk ingest takes 0.6 to 1.2 µs (`BenchmarkBulkIngest`).

## Huge pages

`perf` showed page faults at 9% of all CPU, which Go's own profile had spread over whatever first touched each page. Two fifths of that were pages that are read before they
are written: the second fault interrupts every core.

A request for huge pages is lost when the runtime maps that part of the heap, 4 MiB at a time. So a node has it map the first 8 GiB at once, by allocating blocks that it never
touches. Our first try used one block. The runtime clears a whole block if any page of it was used before, so in one start of five all 8 GiB became resident.

| `cycle --writers 6000`, a quiet machine, 16 cores, data in memory, alternating | Thousands of jobs/s | Coordinators' µs a job |
| --- | --- | --- |
| 05f35de | 22.5 / 26.1 / 28.9 / 30.3 | 465 / 397 / 354 / 334 |
| The first changes to the apply (bd2b902), with `GODEBUG=disablethp=1` | 27.7 / 31.1 / 29.3 / 30.5 | 355 / 324 / 345 / 330 |
| With huge pages | 31.6 / 34.4 / 37.9 / 32.9 | 310 / 279 / 253 / 294 |

Those runs last 6 s and the heap grows throughout. A node whose heap has stopped growing keeps only the gain in the TLB.

## What is left

A follower's apply is about twice the floor. Its profile is flat: reading numbers, prefetching and copying are each 6 to 8% of it.

| Not done | Why |
| --- | --- |
| Reusing slabs' buffers | They are half of what the apply allocates. But jobs, answers and readers share their bytes, and one mistake would change a listing. It might save 3% of a node. |
| Sums kept in the slab, so that a result need not read its inputs | It is a second path through the rule that protects rows, for about 2% of a node |
| Packing grants by hand | They are decoded into a reused message, which costs 2% of the apply |
| Fewer logged bytes | Of a run's 205 bytes, 156 are its keys, name, digest and partition. The fingerprint and the empty origin are 15 more, and working them out again on each replica would cost about what they do. |

## Memory

Once readers no longer flushed slabs, nothing did, and their spare room was a quarter of the heap. Now a slab that is idle for 5 to 10 s is flushed, and so are those of a bulk load.
`tamp-lab bench scale --files 4000000 --tables 4000` counts the whole heap, with the log's tail. It gave 437 bytes for each file before that and 319 after, against the reference's 320, in one run each.
