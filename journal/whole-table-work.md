# Sweeping, verifying and importing 50 million files

## The problem

The orphan sweep read a whole table for each 50,000 objects that it listed. For each batch with an orphan it also looked in the store for every live file. Checks of a store, of a backup and of a past state each held every path in a map,
and `tamp verify` held the whole listing. The dashboard's picture read every run, again and again.

A table gives its files by cell, and a store by name, so the two cannot simply be merged.

| Option | Why not, or why |
| --- | --- |
| A Bloom filter, of about a byte a file | Its errors spare an orphan, which is harmless. But in the look for live files they would hide one that is missing. |
| Sorting through temporary files | Exact, but a coordinator would need gigabytes of scratch space. |
| **Sorted hashes, of 63 bits and a tick** | Chosen: `fileset`. One structure serves all of these, for 8 bytes a file. |

The sweep uses the set only to spare objects. What passes is judged against a fresh read of the catalog, exactly as before, so the argument for safety has not changed.

## Old against new

One table in memory, a stand-in store that answers at once, and one shared core. Three runs of each, alternately.

| | Files | Before | After |
| --- | --- | --- | --- |
| A sweep that finds nothing, s | 0.5 million | 1.2 to 1.7 | 0.4 to 0.5 |
| | 5 million | 80 to 88 | 6.0 to 8.2 |
| With an orphan for each 1,000 files, s | 0.5 million | 13 to 17, in 5,572 requests | 0.7 to 1.1, in 1,016 |
| | 5 million | Not run | 12 to 13 |
| Looking for every file, s | 5 million | 22 to 25, in 1,025 MB | 3.9 to 5.3, in 46 MB |

The first rows are the gain of the sieve alone, and the last that of the roll call. The sweep that finds nothing now holds 47 MB, where it held 3.

[On disk, and at ten times the size](../docs/performance.md#work-on-a-whole-table), requests and memory grow with the files, and the time for each file about doubles. The set then misses every cache, and the machine was busier too.
That was not profiled, since a real store takes longer over a page than all of this.

## Imports

Importing slowed from 13 µs a file at first to about 40 at the end. So 50 million took 28 minutes, and wrote 93 GB for a catalog of 7.6 GB. [The ledger](queues-on-disk.md#imported-paths) was the cause, and was replaced.
These are single runs, on cores that also ran tests, more of them in the last row's later part.

| The node's CPU for each file, µs | Up to 5 million | 15 to 20 million | 45 to 50 million |
| --- | --- | --- | --- |
| Batches with filters | 12.0 | | |
| And each filter tried for all of a request's paths at once | 10.6 | 16.1 | |
| And the paths found absent remembered for the apply | 8.5 | 11.9 | 14.4 |

What still rises is the cost of trying filters, as they get more and leave the processor's caches. In the second row at 17 million, that was 45% of the CPU, and merging 2%. The last row has no profile.

## Listings

A cold listing waited for one page of 2 KiB at a time, and a node ended every listing after five minutes.

| Option | Why not, or why |
| --- | --- |
| Go on where it stopped | The node would have to keep that version between calls, or the answer would mix two. |
| Goroutines that read ahead | The core has none, and every listing would need buffers. |
| **Tell the kernel which pages come next** | Chosen. It begins at the first miss, and reaches four times as far as the walk has come, up to 4,096 pages. Sweeps and backups get it too. It does nothing outside Linux. |

Of 50 million imported files, with their pages dropped from the cache every second, 15 s listed 195,000 to 331,000 a second before and 1.09 to 1.35 million after, in three alternating runs.
With a warm cache it is 1.80 to 1.95 million, which is the limit, and was 1.84 to 2.17, in two runs: a closed file counts as a miss. A table whose pages are scattered has only a test's count of waits.

A slow reader would still have met the five minutes. So a listing now ends only once it has fallen that far behind 1 MB a second. It keeps at most one old version of its shard on the disk meanwhile.

## What is left

- `tamp import` keeps a place and a hash in memory for each file. With its runs in a temporary file, 3 million took 0.6 GB, against 1.6.
- The cluster reads through a table for each 9,000 unlisted objects that `verify` asks about, if one of them is foreign or from an earlier epoch. Millions of those beside a huge table would be slow.
- The picture covers a table's first million runs. Depths in the tree's index would let it cover all.
