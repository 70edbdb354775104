# Many producers

From level 6 a table's producers [are on disk](bugs/producers-filled-the-memory.md). This page has what that costs, and how it was checked.

The load is a log with one producer for each partition. Each producer commits its offsets to every table, with no rows, so that only the producers cost anything. Three coordinators had 4 cores each, on a 32-core AMD EPYC that ran nothing else, with `tamp store` beside them.

## Commits, with memory to spare

The two releases ran alternately, three times each. A time is for one commit of every producer to every table.

| Tables × producers | Commits | Sixth release | Now | Coordinators' CPU, sixth release | Now |
| --- | --- | --- | --- | --- | --- |
| 2,000 × 8, 32 times over | 512,000 | 5.3 to 5.9 s | 5.5 to 5.7 s | 16.8 to 20.2 s | 17.6 to 18.5 s |
| 2,000 × 256, new | 512,000 | 2.6 to 2.9 s | 2.8 to 2.9 s | 12.4 to 13.0 s | 13.7 to 14.4 s |
| The same, again | 512,000 | 2.4 to 3.0 s | 2.5 to 2.7 s | 11.0 to 13.4 s | 12.4 to 13.1 s |
| 1,000 × 1,024, new | 1,024,000 | 6.1 to 6.8 s | 6.0 to 6.3 s | 25.6 to 33.5 s | 30.5 to 30.8 s |
| The same, again | 1,024,000 | 5.7 to 6.0 s | 5.8 to 6.1 s | 26.5 to 27.2 s | 26.5 to 28.1 s |

The times do not differ. Only the second row's CPU is outside the old range, by about a tenth. These nodes had the whole machine's memory, so they saved producers only at checkpoints.

## On nodes of 1 GiB

4,000 tables got 1,024 producers each, beside 500 ingests and 500 jobs a second in other tables. One node was killed and restarted every 20 s, and at the end all three together. The ranges are of two runs.

| | Result |
| --- | --- |
| Nodes that died, and wrong offsets | None |
| Most memory that `ulimit -d` counted | 572 to 592 MiB |
| 4,096,000 commits | 73 to 75 s, and 315 to 329 s of CPU |
| As many in 16,000 tables of 256, with memory to spare and no restarts, once | 22 s, and 138 s of CPU |
| Others' commit p99 meanwhile, against 26 to 28 ms with no producers | 213 to 220 ms |
| Others' latest start | 0.5 s |
| All three nodes had leaders again after | 1.0 to 1.6 s |
| 256 writers then read their offsets from disk in | 7.9 s if they asked at once, and 3.6 s if they asked 4 s later |

So a small node takes about 55,000 such commits a second, at over twice the CPU. Each commit then rewrites a leaf of 4 KiB, and the cleaner moves more. In a profile, saving took 13% of a node's CPU, cleaning 11%, and Go's collector 17%.
Giving a rewrite its room at once took it from 43 allocations and 55 KB to 11 and 23 KB. The cleaner still rewrites a tree's root for each leaf that it moves, and batching that was not tried.

After all three restarted together, over 1% of the others' commits took about 8 s, and the slowest 9.4 s. By their length they began around the restart. That was not traced.

## Do they stay right?

200 tables had 1,024 producers each, on nodes of 1 GiB, and each pair had offsets of its own. After each step below, every offset was read through each node and compared. About 5,000 earlier commits were repeated, and had to be duplicates. As many with a gap before them had to be refused. Nothing was wrong.

1. Two rounds of commits, while a node was killed every 6 s, and then all three.
2. Two members lost their disks in turn, and copied the state.
3. A backup, and a further round. One table was restored from the backup, and only its offsets were compared.
4. Every disk was lost, and `tamp recover` restored the last state.
5. Every disk was lost again, and it went back to the backup.
6. The round after the backup was committed again.

These commits had no rows, so a duplicate was told by its offsets alone.
