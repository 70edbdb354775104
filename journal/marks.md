# Drops take effect by a mark

**Decision (stands).** A drop, a cutoff or a replacement names its cells and the table's last position. Readers and the planner skip the runs under that mark,
and each entry makes garbage of about 2,000 of them. A drop of up to 4,000 runs is finished in its own entry, and leaves no mark.

## The problem

A drop was one apply. Every window of a million runs took 216 ms, and a shard that stands still for longer changes its leader.

| Option | Result |
| --- | --- |
| Several smaller drops | A reader would see half of one. |
| Swap in an empty tree | Constant time, but only for a whole table. A cutoff takes a slice of every partition. |
| Cut whole pages out of the tree | Not built. 2 million runs are over 100,000 pages, each a deletion from the tree, and their totals still need reading. |
| Marks | Chosen. The longest entry on 2 million runs was 4 to 11 ms, on a busy machine (`BenchmarkLongestApply`). |

## What another table sees

The aim is that no other table's commit waits over 25 ms. These are the longest waits of a table that takes an ingest every 10 ms, beside one of a million cells of two runs,
in the same shard, with the data in memory. Each is the range of three runs, in ms. The last two columns are from one virtual machine of 8 cores, where the longest wait with nothing else going on was 5 to 22.

| Change | Before marks | With marks | With smaller steps | With processors asked for sooner |
| --- | --- | --- | --- | --- |
| Altering | 1,729 to 1,781 | 103 to 143 | 16 to 27 | 6 to 7 |
| Resuming | | | 21 to 24 | 8 to 24 |
| Forcing a merge | 202 to 487 | 65 to 103 | 36 to 40 | 15 to 20 |
| Dropping | 1,539 to 1,720 | 24 to 87 | 15 to 26 | 16 to 20 |
| Dropping one cell of 2 million runs | | | 12 to 21 | 13 to 18 |
| A cutoff over a million partitions | 1,834 to 2,048 | 5 to 61 | 17 to 33 | 13 to 18 |

So the aim is met, with little to spare. Before marks the leader changed in every run, and with them in none.

The last part was not the apply. A quiet coordinator runs on one processor, and a scan kept it from the network for the 15 ms that it took to ask for more. We suspected Go's collector,
but turning that off changed little, and `GOMAXPROCS=8` kept every wait under 20 ms. Now one shard that stays busy for 3 ms asks for all processors. That did not raise the CPU at 500 jobs/s.

## Other long steps

| Step | Before | Now |
| --- | --- | --- |
| A snapshot or a whole listing flushed every slab | Up to 8,192 at once | The reader puts them into its own copy of the tree, off the loop |
| The start of a backup made an image of every changed table | 41 ms for 4,000 tables and 6,000 open cells in one shard; 3 µs a table | Each entry makes 512, and a table that is about to change goes first. The longest entry took 8 ms, with its 200 ingests (`BenchmarkStartOfABackup`). |
| An override visits every table and lease | One step | The same. It ends every lease of a shard that was serving nobody, so no commit waits for it. |

## What it costs

- The running totals count marked runs until they are tidied. Totals in each page would cost every commit, and a cutoff would still visit every partition.
  So the first reader counts the marked runs, off the loop, and later ones share its count. Only status and metrics lag.
- Followers get a whole listing, since nobody knows yet which cells changed.
- Searching counts against the budget too. A cutoff that drops nothing still visits every partition.
- The budget counts runs and searches, never pages, so that replicas may lay out their pages differently.

Tidying needs no command: every entry does some, and the leader logs empty entries while any is left.
