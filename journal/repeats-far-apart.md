# Repeats that lie far apart

**Decision (stands).** A Parquet column of texts that takes half as much again as its inputs did tries one page of 8 MiB, with a window as large. It keeps such pages if they save a fifth.

## The problem

A merge was reported to make hard-compressed text eleven times as large. Zstandard finds a repeat only within its page, and a merge's pages had 512 KiB or 1 MiB.
If each of ten inputs repeats texts of its own, their merge puts each repeat ten times as far from the last. No level helps with that, so the sample that raises a merge's level could not either.

## Figures

pyarrow wrote ten files at level 15, with no dictionary. Each row is a few bytes of its own and one text from a pool, and the files' keys interleave. These are single runs of `BenchmarkFolder` on a busy machine, in MiB and CPU seconds.

| The pool | Inputs | Before | Large pages, at the library's level 6 | At its level 10 |
| --- | --- | --- | --- | --- |
| 60 texts of 1 KB for each file | 8.4 | 59.8; 2.3 s | **9.8**; 2.9 s | 9.3; 5.9 s |
| 300 texts of 300 bytes for each file | 12.6 | 70.6; 1.6 s | **16.8**; 2.7 s | 15.7; 7.4 s |
| 200 texts of 10 KB for all | 20.3 | 79.1; 1.9 s | **22.9**; 4.5 s | 21.4; 9.1 s |
| 3,000 texts of 1 KB for all, in pages of 16 MiB | 32.2 | 84.7; 4.4 s | **34.5**; 7.4 s | 32.3; 14.1 s |
| 30 texts of 10 KB for each file, in pages of 10 MB | 2.7 | 81.4; 1.8 s | **31.7**; 5.6 s | 29.8; 11.4 s |

The guess was that level 6, whose table has half a million entries, would lose repeats that lie megabytes back. It came within 7% of level 10, in half the time and with 33 MiB less memory, so it was chosen.

## What it costs, and what is left

A column that does not swell pays nothing. One that swells for another reason pays for one large page, and for another after 128 MiB, and then after four times as much each time. A reader that seeks to one row decompresses up to 8 MiB.

**The last case still grows twelve times.** Every page must spell out the whole pool once, which is 3 MB there, and the inputs' pages were themselves larger than the output's. Pages of 100 MB would make up for it.
But the next merge would hold ten of those, and would first rewrite them into small ones, so that was not built.

Sstables are unchanged, since the size of their blocks is what a lookup reads.
