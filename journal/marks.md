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

## What it costs

- The table's totals lag until the mark is tidied. Exact ones would need totals in each page, on every commit's path, for the sake of a few seconds.
- Followers get a whole listing, since nobody knows yet which cells changed.
- Searching counts against the budget too. A cutoff that drops nothing still visits every partition.
- The budget counts runs and searches, never pages, so that replicas may lay out their pages differently.

Tidying needs no command: every entry does some, and the leader logs empty entries while any is left.
