# Garbage, verdicts, kept files and imported paths on disk

## The problem

At 20,000 jobs/s, ten minutes of replaced files' names and of verdicts took 8 GB of heap: twice the records of 20 million live files. With `GOMEMLIMIT=4GiB`, writers stopped after 65 s.
Files that backups keep last a day, and imported paths for ever. Every snapshot wrote all of them again.

## Queues

| Option | Why not, or why |
| --- | --- |
| Keys in the tree of runs | It is ordered by cell and summarizes runs. An append would read and rewrite a page. Not built. |
| A sorted file for each checkpoint, merged in tiers | A second storage engine, with its own cleaning, and a search of up to 120 files for a table's next record. Not built. |
| A list of chunks in the table's header | A paused table's header would grow by 400 kB a day, and is rewritten at each checkpoint. Not built. |
| **Full trees of eight, of falling heights** | Chosen. Appending never reads, nothing is rewritten, and 100,000 chunks have a root of 1 kB. |

One package, `queue`, serves garbage, unneeded objects and kept files. Verdicts are looked up by number and can change, so each page of 512 is simply an item.

A `Collected` entry could have carried its totals, so that followers read nothing. But it would also need the held and the imported records, and replicas would trust the leader's sums. So it stayed as it was, and goes through the gate.
`Condemn` did change. It used to walk up to 65,536 records, and stop at one that was not due. Times and stamps only rise, so it now reads the last alone, and is ignored if that is not due.

`BenchmarkTenMinutesOfGarbageAndVerdicts` is one of 24 shards: 500,000 jobs, 2,000 tables with Zipf 1.1, and 120 checkpoints. Its segments are in memory, with no cache. Four runs on shared cores; the heap is from the last.

| For each job | In memory | On disk |
| --- | --- | --- |
| Heap, with the tables' own, bytes | 690 | 14 |
| Adding its garbage and 11 verdicts, µs | 0.9 to 2.1 | 2.5 to 3.9 |
| Dropping its garbage, µs | 0.8 to 1.6 | 3.8 to 5.1 |
| Reads, on each replica | 0 | 0.39 |
| The shard's snapshot or root, MB in all | 311 | 0.6 |

The times include putting tables to sleep and waking them. The floor for reads is one chunk for each table in each checkpoint, and quiet tables make most of them.

**A wrong guess.** Cleaning first moved one chunk, and rewrote the indexes above it. A paused table's chunks are smaller than that path, so cleaning made more dead bytes than it freed: 946 kB stayed stored for 121 kB.
Now a tree of up to 64 KiB moves whole, and becomes one chunk. `TestAPausedTablesGarbageKeepsNeitherMemoryNorWholeSegments` found it.

## Files that backups keep

The end of a backup used to look at every kept record, from the start at each step. From a disk that would be all of them, each hour.
A queue for each range of backups would need no search, but a busy table would have 24 to 48 roots in its header.

There are two queues. One is in the order of the records' last backups, so the usual end, of the oldest, reads only its front. A record that outlives its last backup moves to the other, which each pass rotates once.
So a very old backup that stays, as for an export, costs a pass over its replaced files whenever another ends.

## Imported paths

Hashes have no locality. By arithmetic, plain pages would write 3 kB for each path, before cleaning. Sorted runs with Bloom filters write least, but need over a byte of memory for each path, and merges that no command's needs could name.

The first `hashtrie` gave every node a buffer, and a full one passed entries only to the child on the new entry's way. That child was read for the look-up anyway, so a change needed nothing more.

| `BenchmarkFilling`, one run, cleaning included | 5 million | 50 million |
| --- | --- | --- |
| Written for each hash, bytes | 304 | 1,061 |
| Reads for each, with nothing kept for over 100,000 hashes | 0.28 | 0.82 |

That is 44 times the entry's 24 bytes, and rises with the depth. [An import](whole-table-work.md) slowed with it. Two changes were tried, and neither was kept:

| | At 50 million: bytes written; reads | A real import of 3 million in 96 MiB |
| --- | --- | --- |
| As it is | 1,061; 0.82 | 4.8 GB written, 99 s of CPU |
| Entries sink only in batches of 32 | 1,144; 0.50 | Not run |
| A fan-out of 4, and batches of 64 | 611; 0.54 | 5.4 GB, 119 s |

Larger batches were expected to halve the writes. Probably cleaning undoes that, since moving a small leaf rewrites its parent.

**So it was replaced by sorted batches with filters.** Both objections fell. A filter is an item like any other, so it takes memory, about 2 bytes a path, only during an import.
And merges need be no command's: each replica does its own, between entries, 32,000 paths at a time. A trie of four keeps every merge that small, with no state from one to the next.

| `BenchmarkFilling`, one run | 5 million | 50 million |
| --- | --- | --- |
| Written for each hash, bytes | 126 | 171 |
| Reads for each, apart from the merges' own, which are in order | 0.017 | 0.053 |

That still grows, by one level for each four times the paths. Only memory for every path would make it constant.

## Checks

`TestQueuesAndVerdictsOnDiskGiveTheSameOutcomesAndNeverWait` gives random entries to a catalog in memory, and to one with no cache that sweeps, cleans and restarts. Of six planted bugs, the random tests missed two, which now have tests of their own.

Held garbage is still in the table's header, and so in memory.
