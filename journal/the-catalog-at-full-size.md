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

## Misses

| Miss | Profile | Limit | Tried |
| --- | --- | --- | --- |
| 20,000 jobs/s is not sustained, and p99 is far over 100 ms | At about 19,000 a node uses 5.4 cores: applying 22%, saving and cleaning 16%, Go's collector 10%, allocating 9%, system calls 7%, listings 5%. Once garbage is due it uses 4.9, of which deleting takes 4%. | At 280 µs for a job, 8 cores would give 28,000. Flat out, the first half minute gave about 24,000. | Nothing more. Since CPU falls with the rate, something else limits it: the busiest shards' loops, or the disk. |
| A restart takes over 5 s with a million tables on a node | Of its first 5 s, the new leaders' scans take 27%, unpacking every idle table's header 22%, and the replay 17%. | Headers need not be unpacked if shelves kept their sums, and names were on disk. | An entry is now shown ahead until all its reads are done, and not once. Before that, a busy shard's cold replay took 9 s on 4 cores. It was not timed alone. |
| One shard of 13 GB is copied at a sixth of the disk's speed | None. It read, sent and synced each segment in turn. | 370 MB/s. Shards side by side reached 240. | With three segments in flight at each end, the member took 127 s in place of 229, though with no load. That is still under half. |
| Starts of up to 1.7 s, and p99 up to 171 ms, while eight shards of 40,000 tables change leaders | Not profiled alone. A new leader wakes every table that its index calls restless, and here all are. | Only those with a job need waking. | Nothing. |
