# Drops take effect by a mark

**Decision (stands).** A drop, a cutoff or a replacement names its cells and the table's last position. Readers and the planner skip the runs under that mark,
and each entry makes garbage of about 4,000 of them. A small drop is finished in its own entry, and leaves no mark.

## The problem

A drop was one apply. Every window of a million runs took 216 ms, and a shard that stands still for longer changes its leader.

| Option | Result |
| --- | --- |
| Several smaller drops | A reader would see half of one. |
| Swap in an empty tree | Constant time, but only for a whole table. A cutoff takes a slice of every partition. |
| Cut whole pages out of the tree | Not built. 2 million runs are over 100,000 pages, each a deletion from the tree, and their totals still need reading. |
| Marks | Chosen. The longest entry on 2 million runs was 4 to 11 ms, on a busy machine (`BenchmarkLongestApply`). The whole drop takes about half a second. |

## What another table sees

The aim is that no other table's commit waits over 25 ms, and **it is not always met**. These are the longest waits of a table that takes an ingest every 10 ms, beside one of
a million cells of two runs, in the same shard. Each is the range of three runs, in ms. With nothing else going on, it was up to 21.

| Change | Before marks, quiet machine | With marks, quiet machine | Today, busy machine |
| --- | --- | --- | --- |
| Altering | 1,729 to 1,781 | 103 to 143 | 22 to 49 |
| Forcing a merge | 202 to 487 | 65 to 103 | 6 to 19 |
| Dropping | 1,539 to 1,720 | 24 to 87 | 25 to 50 |
| A cutoff over a million partitions | 1,834 to 2,048 | 5 to 61 | Not measured |

Before marks the leader changed in every run, and with them in none. The last column follows three more changes: the planner scans in smaller steps, an entry tidies half as many runs,
and a coordinator that is resting on one processor asks for the rest as soon as its loop stays busy. It used to take 100 ms to notice.

## What it costs

- The running totals count marked runs until they are tidied. Totals in each page would cost every commit, and a cutoff would still visit every partition.
  So the first reader counts the marked runs, off the loop, and later ones share its count. Only status and metrics lag.
- Followers get a whole listing, since nobody knows yet which cells changed.
- Searching counts against the budget too. A cutoff that drops nothing still visits every partition.
- The budget counts runs and searches, never pages, so that replicas may lay out their pages differently.

Tidying needs no command: every entry does some, and the leader logs empty entries while any is left.
