# Merging sstables by blocks

**Decision.** Tamp reads and writes Pebble's blocks of rows itself, behind the same `Reader` and `Writer` as any format, and the one merge loop orders rows by offset-value codes. This stands.

**Problem.** A worker merged sstables at about the speed of Pebble's own compaction, and the goal was twice that on small rows and 1.5 times on wide ones.
Profiles put a quarter of the time in Pebble's writer, a fifth in its iterator, and as much again in the tournament and in hashing each row twice.
Real files also showed faults that Pebble's API could not mend:

- Its reader refuses a file unless it is given the name of the file's merge operator, which is inside the file. So the footer and the properties had to be read here anyway.
- Its writer panics if a block ends with the empty key. A test with a real database found that by chance.
- We wrote version 4 of its format, which a database with default options refuses to ingest. Nobody had tried. Outputs now have version 2.

## Options

| Option | Result |
| --- | --- |
| Pebble's iterator and writer (67a2893) | The first row below. |
| A loop of its own for sstables, over blocks | Not built. It would be a second copy of the merge rules, the drop counts and the checks. In the profile, calls through the interfaces are lost among the copies and the hashing. |
| Own blocks behind the interfaces, and a cheaper shared loop | Chosen. |
| Copying compressed blocks that overlap nothing | Not built. Files that overlap nothing are now moved without being read, and a copied block's rows would still have to be hashed. It was [built later](copying-sstable-blocks.md). |

## What each change gave

`tamp-lab bench merge`: ten files of 20 MB through a real store, in CPU seconds of the worker, three runs each on a quiet virtual machine.
The first and the fourth row ran in turn, and so did the middle two.

| Commit | Change | Rows of 24 bytes | Rows of 224 |
| --- | --- | --- | --- |
| 67a2893 | Pebble's iterator and writer | 5.43 / 5.53 / 5.33 | 1.48 / 2.03 / 1.53 |
| 0440d77 | Reading blocks directly | 4.57 / 4.23 / 4.62 | 1.27 / 1.40 / 1.38 |
| 4eac603 | And writing them | 3.28 / 3.37 / 3.55 | 1.19 / 1.33 / 1.29 |
| 2ce61ce | And offset-value codes, with one hash a row | 2.69 / 3.10 / 2.78 | 1.22 / 1.22 / 1.28 |
| | Pebble's compaction, in turn with the last row | 6.16 / 6.03 / 5.10 | 1.57 / 1.52 / 1.46 |

A worker's first job, whose outputs it reads back, took 3.3 and 1.8 s. Small rows' outputs are 5% smaller than Pebble's, since a row has no byte for the place of its value.

## The floor, and the miss on wide rows

Small rows run at 1.8 to 2.3 times Pebble, and wide ones at 1.1 to 1.3 times, which misses 1.5. In a profile of the worker on wide rows, Snappy's encoder is 31%, its decoder 8%
and CRC32C 8%. Pebble pays all of those but part of the last, and they are about 0.6 s of its 1.5. Of the rest of ours, the kernel's copies and page faults are about 15%,
other copies 9% and the row digest 5%. Pebble has no store and no digest. Rows themselves are about 12%.

**Wrong guess.** We expected S2's Snappy encoder to be much faster than the one that Pebble uses. On these blocks both did about 610 MB/s.

**Left,** and [since done](moving-large-files.md). An output is summed three times: by block, as a file and by part of its upload. Summing the file as it is written, and reusing the parts' buffers, might give a tenth on wide rows, which would still miss.

## Bloom filters

An output keeps its inputs' filter. But an engine may filter by a prefix of each key and still name the default comparer, and a filter of whole keys would then hide rows from it.
So a merge looks one key in 16 up in its own file's filter, and writes none if any is denied. A read of a range does not use filters: one is often larger than the blocks that it would spare.
