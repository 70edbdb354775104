# How can a merge of sstables skip the rows that it does not change?

**Decision.** Each sstable that Tamp writes describes its blocks, and a merge copies every block that no other input reaches. Where files do overlap, rows pass through the loop in batches, and a merge compresses harder if its output would swell.

## The problem

On the lab's metrics, a worker spent 31 to 39 CPU seconds on each GB, whether or not the files overlapped. With the time first in the key they barely do.
[An earlier entry](sstables-by-blocks.md) had ruled copying out, because "a copied block's rows would still have to be hashed". A prototype avoided that by trusting each input's declared digest, but needed wholly disjoint files.

## Where a copied block's digest comes from

| Option | Result |
| --- | --- |
| Decompress and hash the block, and copy only its stored bytes | Not built. Reading and hashing are about half of a merge in the profile, so it could gain two times at most. |
| Subtract the decoded blocks' digest from the file's, as [the plan](merges-by-key-range.md#copying-blocks) had it | Not built. The remainder is right even if a block was skipped, so it proves nothing. It also fails once a file's copied blocks go to two outputs or two slices. |
| Have the writer record each block's rows, digest, first key and checksum | Chosen. Files grow by 0.16%. The sums are of the blocks that were really passed, so the old checks of an input and of a commit still catch a skipped block. |

The price is that files from other writers, and from earlier releases, are decoded at their first merge. Pebble's own could not be copied anyway: their rows have sequence numbers, and since its format 3 a prefix on each value.

The first key lets a cursor stand in the tournament without reading its block. When it wins, the block is copied if its last key is below the keys of the cursors that lost to it, which takes one comparison for each level of the tree.

**What the checks cost.** Every output with a copied block is read back by its index and checksums, which is about 5% of such a job. One copied block in 32 is decoded, which is about 4%. That replaces decoding all of them in one job of 32, and names the input where a read-back would have blamed the merger.

**Small blocks.** A late row makes its block a little too large, which would leave a block of one row before the next copy. So the block after a copy may be half as large again, and a remainder of under a quarter takes in the next block.

## What each change gains

`BenchmarkSstables`, which is now `BenchmarkMerges` in `internal/proof/lab/samples`, merges ten files of 2 MB in memory. These are CPU nanoseconds for each row, from single runs on a machine so busy that each figure is about twice a quiet one, and varies by a tenth.

| | Time first | With 1 late row in 10,000 | Series first | Its growth |
| --- | --- | --- | --- | --- |
| The fifth release's loop | 264 | 287 | 245 to 277 | 1.134 |
| Copying blocks | 30 | 46 | 227 to 261 | 1.134 |
| And batches | | | 191 | 1.134 |
| And reusing the blocks' prefix lengths | 23 | | 164 | 1.134 |
| And compressing harder when a file swells | 28 | 40 | 216 | 1.009 |

From the fourth row on, the benchmark keeps its output in memory, which alone saves about 5%. [The figures with real workers](../docs/performance.md#merging-large-files) are 6.6 to 8.3 times, 4.4 to 6.4 times, and 1.2 to 1.3 times.

## Why series-first files swelled

Each input has the same 120 times for every series, so Snappy finds each key's end in the series before. An output's block holds one series with 1,200 different times.

| Output | Growth | CPU ns a row, before batches |
| --- | --- | --- |
| As before | 1.134 | 210 to 270 |
| A restart point every 32 rows; every 64 | 1.105; 1.088 | The same |
| Blocks of 64 KiB; of 16 KiB | 1.049; 1.167 | The same, but a lookup reads twice or half as much |
| S2's better Snappy encoder; its best | 1.019; 1.016 | 313; 994 |
| Zstandard's fastest level; its default | 0.766; 0.742 | 336; 608 |

The writer now compares its bytes with what the inputs took for such rows. While it is over 1% behind, it uses the better encoder and restart points 32 rows apart. Every 32nd block is compressed both ways, and the effort stops if it saves under 3%.
This gives back most of what batches gained. It was chosen because the bytes are kept: 11% of a GB costs about $0.0025 a month, and the CPU under $0.0001 once.
Zstandard is smaller still, but an engine may have been built without it, so that is left to the table's layout.

## What stands in the way

**Copying.** A real worker takes 4 to 5 s a GB. In its profile, system calls are 28%, mostly for sockets, since it reads each byte twice (once to check the output before the inputs are deleted) and writes it once. Checksums are 12%.
Those two, with one copy, are the limit: about 2 s a GB. All its copies are 13%, and page faults 15%, which come from a new process growing its heap.

A job that copies is quicker than its one connection, so it gives up its turn at a core. With one worker on one core and 24 jobs of about 40 MB on the model of S3, the last commit came after 3.1, 2.9 and 4.0 s, against 7.5, 4.5 and 3.1 s without that.
The ranges overlap, so this shows no certain gain.

**Overlapping files.** Without the harder compression, Snappy is 31% of the merge, the row digest 13% and checksums 2%. So the limit is 2.2 times away, and 1.7 times with it. The rest is spread over building each key, checking its order and encoding it again, and no part is over 10%.
A Snappy encoder that knew where rows begin was worked out on paper. It would be quicker, but its files about 7% larger than the inputs on this data, so it was not built.

**Writing.** Describing blocks and passing batches of one row made `Add` a tenth dearer, which a benchmark of merges did not show. `Add` now queues small rows, and `BenchmarkWrite` takes 118 to 126 ns a row against the fifth release's 130 to 142. The digest is 18% of that, and Snappy 13%.
A file of 100 rows takes 27 to 30 µs against 26.

**Kilobyte files.** In `BenchmarkSmallJobsInStore`, a job's requests take several times the CPU of its merge, so nothing was done for them here beyond batches.

## What went wrong

- A block that was checked and then decoded was read twice. If it spanned two windows of the stream, that cost another request. A test of request counts caught it.
- An output whose only block was a copy had no descriptions, so its read-back failed. The differential test found that at its eighth seed.
- Zstandard's level 19 gave larger files than level 1 on synthetic series. A higher level is no promise.
