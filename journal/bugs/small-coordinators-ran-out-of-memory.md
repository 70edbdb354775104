# Coordinators of 1 GiB ran out of memory on a machine with many cores

**Found by** a model, in two ways. With 2,000 tables of 1,024 producers, all three coordinators died, and died again at each start, though the producers were already [on disk](producers-filled-the-memory.md). And a coordinator died 10 s into an outage of the store, while writers committed large results.
Both passed on 4 cores and failed on 32. Memory was limited with `ulimit -d`.

**Causes.** No one thing grew without a bound. But several bounds were fixed sizes, for each shard or each thread, and together they came to more than the node had.

| What | How much | Fix |
| --- | --- | --- |
| Threads' stacks. In a build with cgo, glibc gives each thread 8 MiB, and a limit on data counts them though they stay empty. | 300 MiB for 37 threads. This was the part that depended on the cores. | Threads get 256 KiB. Released programs have no cgo, and never had this part. |
| Each replica's three open segments of 4 MiB, and the one that it cleans | 80 MiB seen, and 384 at most | Segments are smaller on a small node, so that these take an eighth of its memory |
| Segments that wait for the disk | Up to 128 MiB | A sixteenth of the memory, if that is less |
| Log entries that no snapshot has yet. A restart reads them all again. | 117 MiB seen | The same |
| Ingests that have not reached the store. They went to disk only 10 s into an outage, and then all shards copied theirs at once. | 191 MiB seen, twice that for a moment | They go to disk as soon as they pass their share |
| The same ingests when the store returned. The first link to settle read all the later ones back. | Up to 384 MiB, by reading the code | They stay on disk |
| The same ingests at a restart, when 24 shards decoded their snapshots at once | Up to three times that, by reading the code | A node reads one snapshot at a time for each 256 MiB of its memory |
| Garbage. The collector was paced only by the last live size. | | The runtime is also given the limit itself |

A limit on data counts the most address space that the heap has ever had, so a spike of one second kills as surely as a leak.

| Most memory that the limit counted, of 1,024 MiB | Before | With smaller stacks only | Now |
| --- | --- | --- | --- |
| The producers | Died | 907 | 603 and 643, in two runs |
| The outage, with the store lease off so that writes go on | Died | 986, with all but the fixes for ingests | 651, and 818 at a restart |

Such nodes also refuse work before they die. Tables with specs of 2 KB were made until the nodes said that they were short of memory, at 213,000 tables and 844 MiB. All three then restarted twice, and a drop went through.
[Many producers on small nodes](../many-producers.md) has a larger run.

**A wrong guess.** The first suspect was the producers' new pages. They took 105 MiB, all of it in the cache, and so within its budget.

**Tests.** `TestThreadsTakeLittleOfALimitOnData`, `TestSegmentsInMemoryTakeAFixedPartOfASmallNode`, `TestTheShardsWithTheLongestTailsSaveSnapshotsOnceTheNodeIsOverItsBudget`, `TestUnsettledIngestsLeaveMemoryBeforeAnOutageIsKnown` and `TestUnsettledIngestsKeepWithinTheCatalogsBudget`.

**Cost.** With 24 shards, a node of under 3 GiB writes smaller pieces, and so more of them: 1 MiB each on a node of 1 GiB. One of under 2 GiB saves snapshots sooner. One of under 6 GiB starts its shards in turns.
