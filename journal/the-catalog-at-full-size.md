# The catalog at full size

## The questions

One machine's disk holds 50 million files three times over, its page cache holds them all, and it cannot lose power. So these need several machines:

1. Do 10 million files under load lose nothing when one machine, or all three, drop what they have not synced? Three coordinators and a lab answer that.
2. Do 200 million files and a million tables carry 2,000 jobs/s in 8 GiB, past the delete delay, without page cache, and through faults? With 24 GB free on each disk, and 13 GB in one shard, that takes 18 coordinators.
   Each then has only a sixth of the tables, so three more hold a million tables and as many files as fit.
3. What do three coordinators of 8 cores sustain at 20 million files, when the load has cores of its own?
4. Why did that rate fall by a third after ten minutes? A fifth of that load on six cores does not fall, and the profiles are flat. Three coordinators and three labs can tell garbage from quiet cells, and a disk from one shard's loop.

[The figures](../docs/performance.md#large-catalogs) answer them. None of these runs had a store, since no one machine could hold its chain.

## A loss that only size showed

After the restart of the three with a million tables, one panicked at every boot: an item was freed twice. Loading sheds memory, and did so for a checkpoint's root too. So past about 4,000 changed tables in a shard, some fell asleep,
and the root's older shelves then replaced their headers. Those tables went back in time, or vanished, at a boot, a copy or a restore.

The simulator varies every budget but the loader's, which is a constant, and has a few tables. The hashes of live items caught it. `TestARootWithManyChangedTablesLosesNone` fails without the fix, and a second run passed its check through every node.
The run of 200 million had the bug, and showed no sign of it. Its lab ran out of memory in the check, so only the counts of files and jobs were compared.

## Late starts after a load

At 50 million files, jobs had started 20 s late after a leader's death. Each loaded cell had a job for a worker that cuts, the lab's workers do not, and a leader kept and read them all.
With [ready cells bounded](planning-from-an-index.md), the same case's slowest start was 0.4 s, and commit p99 was 127 ms in the first 2 s and about 30 afterwards. The old run was not repeated, so that cause is inferred.

## Why the rate falls after ten minutes

The guess was garbage. But the delete delay and the quiet time are both ten minutes, so two shorter runs set them apart. Their nodes also printed how busy each loop was.

| Suspect | What was seen |
| --- | --- |
| Garbage | It cost about a tenth: 20,200 jobs/s became 18,300. |
| **Quiet cells** | Two million loaded cells fell quiet within half a minute. At once 17,500 became 13,500, and a minute later it was 16,000 to 18,000, with their merges. |
| **One shard's loop** | The busiest leader's went from 45% busy to between 80 and 95%, with turns of up to 380 ms. Writers pile up behind that shard. Saving and cleaning took 8 to 31% of it, applying about 20%, scans 11 to 27%, and planning 10%. |
| The disk | No. It wrote 90 to 175 MB/s of 400, read nothing, and was under a third busy. |
| **The machines** | Their hosts took up to 43% of a node's time. With no other change, that took 18,500 to 12,900. The first run did not record this. |

A loop is on a processor for only about 60% of its busy time, since nodes have only 10 to 20% idle. So the limit is both the node's CPU and that loop. Each of these was tried, in one run:

| Change | Gain | Kept |
| --- | --- | --- |
| The cleaner frees a shelf at once, and so need not save every table. And indexes may waste more (3939497a). | Beside an unchanged node, saving and cleaning took 5.1% in place of 7.3%. The two were not timed apart. | The first. The second breaks the bound on space. |
| More of the memory for what is changing (4f688716) | With two thirds, 5% fewer bytes were written. That node also led less. | No: the cache's loss was not timed. |
| A scan flushes slabs once, and long turns earn fewer steps (b4671fc3) | Flushing fell from 3 to 10% of that loop to under 4%. Scans still took up to 34%. | No: no rate showed a gain. |

A run of 18 minutes had all but the second half of the first row, and half of the memory. Its machines were of another kind, and one lost a quarter of its time. It gave 12,000 jobs/s before the tenth minute, 6,400 to 8,800 for four, and then about 10,700.
So the fall is still there. A scan reads every page of a table whose cells fall quiet, on the loop that commits. Moving scans and saves off that loop is the next thing to try. None of these three runs reached its check.

## The fall, against the last release

Is the fall still there? Three alternating runs of each build had one quiet machine of 32 cores, which the lab shared, and `GOMEMLIMIT=8GiB` on each node. Six runs of 20 minutes did not fit the time, so the size was kept and both delays were cut from ten minutes to 90 s:

```sh
tamp-lab bench scale --coordinator PROGRAM --duration 180s --window 15s --delete-delay 90s --quiet-after 90s --no-faults --check-through 1 --profile DIR
```

That leaves a shorter queue of garbage than the defaults do, and lets more cells fall quiet between their writes. Loading took 38 to 50 s, so the first cells fell quiet about 45 s after the clock started.

| 20 million files, offered 20,000 jobs/s | cea13d4a | be3313b1 |
| --- | --- | --- |
| Jobs/s in the first 30 s | 18,700; 21,000; 20,000 | 20,500; 20,000; 18,400 |
| Jobs/s in the third minute | 9,600; 11,700; 10,700 | 11,000; 11,000; 10,400 |
| Commit p99 in the worst 15 s | 2.5; 2.4; 1.7 s | 2.3; 1.2; 1.0 s |
| Cores of a node in the third minute | 6.4 to 6.6 | 6.6 to 6.7 |

**The rate halves in both builds, and the ranges overlap. None of the six runs reached its check.** In four, writers that were minutes behind went on until a time limit ended the run; the lab now drops that work.
In one run of each build, the lab stopped when an ingest heard that it was late, 20 to 60 s after merging was paused. Why its lease ran out was not traced.

These are shares of the three nodes' CPU in the third minute, with all that each calls:

| Work | cea13d4a | be3313b1 |
| --- | --- | --- |
| Applying the log | 13.5 to 15.6% | 15.1 to 16.3% |
| Go's collector; allocating | 10.3 to 11.7%; 9.6 to 9.9% | 11.5 to 11.8%; 9.7 to 9.8% |
| Choosing garbage to delete (`collector.DueRound`) | 6.5 to 9.8% | 9.2 to 9.4% |
| Of that, `Garbage.waitsAfter` | 4.5 to 6.8% | 6.4 to 6.8% |
| System calls | 7.8 to 9.2% | 7.8 to 8.2% |
| Planning | 5.5 to 6.6% | 5.9 to 7.5% |
| Shedding memory | 4.1 to 5.7% | 5.1 to 5.8% |

No one cause would give the rate back. The clearest waste is `waitsAfter`, which asks whether a merge's output is still in the store as garbage. For an output that is not, it reads up to 65,536 later records, and the next round's view reads them again.
Keeping that index from one round to the next could save at most 7%. It was not tried, since the answer decides which files are checked before a deletion, and a stale one could lose rows.

## A million tables, again

Three coordinators had 40 million files, 2,000 jobs/s and their page cache. These machines were at times a fifth short of their CPU too, and still met the targets that the first had missed, so much of that miss was probably the machines'.

| | Result | Profile | Limit |
| --- | --- | --- | --- |
| A leader loses its disk | 9.2 GB in 21 s. The shard of 2.5 GB came last, and the others within 16 s. | It used 2.3 cores: writing segments 29%, receiving them 13%, opening checkpoints 12%, Go's collector 12%. A donor used 2.4 with its load. | One `dd` with a final sync wrote 400 to 455 MB/s. This is 440. |
| Meanwhile | The slowest commit took 0.40 s, and start 0.46 s. | In the first 3 s a new leader used 2.7 cores, and its walk through restless tables 12% of that. | The failover itself |
| All restart, three times each in turn | 3.7 to 4.1 s while a new leader woke every restless table, and 3.6 to 3.8 s now that it only looks at their headers | That cut the CPU of the first 5 s by a tenth. Unpacking shelves is now 24% of it, scans 19%, the replay 11% and Go's collector 11%. | Loading and replaying take 10 s of CPU, so 1.2 s on 8 cores. |

The restarts are timed from the launch until 100 probes, each of another table, had committed. They were not repeated without page cache.

## Misses

| Miss | Profile | Limit | Tried |
| --- | --- | --- | --- |
| 20,000 jobs/s is not sustained, and p99 is far over 100 ms | At about 19,000 a node uses 5.4 cores: applying 22%, saving and cleaning 16%, Go's collector 10%, allocating 9%, system calls 7%, listings 5%. Once garbage is due it uses 4.9, of which deleting takes 4%. | At 280 µs for a job, 8 cores would give 28,000. Flat out, the first half minute gave about 24,000. | [Four changes](#why-the-rate-falls-after-ten-minutes) |
| A restart took 5.5 s with a million tables on a node, and 10.4 s without page cache | Of its first 5 s, the new leaders' scans take 27%, unpacking every idle table's header 22%, and the replay 17%. | Headers need not be unpacked if shelves kept their sums, and names were on disk. | An entry is now shown ahead until all its reads are done, and not once. Before that, a busy shard's cold replay took 9 s on 4 cores. It was not timed alone. [Tables now stay asleep](#a-million-tables-again). |
| One shard of 13 GB is copied at a sixth of the disk's speed | Only [that of a smaller member](#a-million-tables-again), which no processor limits. It read, sent and synced each segment in turn. | 370 MB/s. Shards side by side reached 240. | With three segments in flight at each end, the member took 127 s in place of 229, though with no load. That is still under half. |
| Starts of up to 1.7 s, and p99 up to 171 ms, while eight shards of 40,000 tables change leaders | A new leader woke every table that its index calls restless, and here all are. | Only those with a job need waking. | That is done, and [a later run](#a-million-tables-again) had no late start. It did not time the old code. |
| Ten times the files and tables cost 1.17 and 1.19 times the CPU for each job, and 1.4 and 1.6 in two pairs of runs that shared their cores with a build | Of the larger's CPU, saving and cleaning take 8%, giving back memory after the load 4%, scans 3% and the gate 2%. In the smaller, each is too little to show. | No more than the smaller's, but for the reads of a quarter of the jobs' cells | Only [the changes above](#why-the-rate-falls-after-ten-minutes) |
