# One merge loop, and how it reads

**Partly overturned.** Formats of keys and values still share this loop. Parquet now [merges by column](parquet-by-columns.md), and uses the loop only for scans.

**Problem.** The rules that keep rows safe are the same for every format: which row wins, what is counted as dropped, when an input is bad, and where a file may end.
A format that wrote them again could get them wrong again. So a format gives only rows of (key, value, tombstone), and Parquet encodes its columns into those.

**What it costs.** Ten sstables of 100 rows take 0.46 ms on one core. In the profile, writing the output is 44%, opening the inputs 22%, hashing rows 6% and choosing the next
row 6%. Through the store, the merging process used about 3.4 ms of CPU a job, and the loop over rows was 13% of that; most of the rest is eleven HTTP requests and the garbage that they make. So the loop
was tuned no further, and each row is hashed twice, when read and when written, so that a buffer reused too early shows in the digest.

**Opening inputs one by one, or together.** On loopback with 600 slots, one by one is faster: 1,906 / 1,969 / 1,749 / 1,759 jobs/s against 1,766 / 1,852 / 1,661 / 1,424.
Together was kept, at a cost of about 6% here. A remote store answers in tens of milliseconds, and a slot that waits for ten answers in turn does a fraction of
the work. That side is arithmetic and was not measured. The other version is `maxOpening = 1`, near enough; the one measured also made no goroutines.

**Blame.** Libraries wrap a failed read as corruption, and Pebble panics on some footers. The loop therefore remembers the store's own error beneath the
format, and turns panics into bad inputs. Tests fail each request of a merge in turn, and flip each byte of a file in turn.

**Found on the way.**
- The catalog limits the ends of a key range, but a merge may end a file at any key. A long key in the middle of a file would make a job that can never commit, so the limit binds every row.
- minio-go ends a cancelled listing as it ends a whole one, reports any bare 404 as `NoSuchKey`, and goes on unsigned when its chain of credentials fails. Each now has a test.
