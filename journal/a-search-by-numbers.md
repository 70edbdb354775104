# A search by numbers

**Question.** Workers took 25 to 27 CPU seconds for each GB of the lab's metrics. Can that fall by a quarter, with every check kept and the writers no slower?

**Answer.** Warm merges of Parquet with numbers fell by about a quarter, and those of overlapping sstables by under a tenth. The whole backfill fell by 11%, so **the target is missed**. The Go writer of Parquet takes about 30% less.

## Method

The machine was busy, and one program's runs differed by up to twice. So the builds to compare ran at once, **on the same core**, where they meet the same neighbours. Identical code then mostly agreed within 2%, and once by 6%.
Such times are about a third higher than a quiet core's. The benchmarks are `BenchmarkMerges` in `internal/proof/lab/samples`, and `BenchmarkFolder` in `format/parquet`.

The stricter judging of files since the sixth release had cost nothing on the lab's kinds. It cost about a tenth for Python's files with categories, whose search for an unused one now stops once each has been seen.

## Where the time went

This is `perf` on real workers, in `tamp-lab bench metrics`. The three runs had different cells, so compare the shares only roughly.

| Share of the workers' CPU | Before: 23 jobs | After: 100 jobs of 20 MB, on SeaweedFS | After: 14 cells, on new workers |
| --- | --- | --- | --- |
| Compressing with Zstandard | 24% | About 15% | About 9% |
| Decoding its sequences | 10% | 6% | 7% |
| Snappy, both ways | 6% | 10% | 14% |
| Copying memory | 9% | 9% | 8% |
| XXH64, for digests and uploads | 5% | 5% | 7% |
| MD5 of uploads | None | 9% | None |
| The kernel | Not taken | 9% | 13% |
| Reading outputs back, which overlaps the rows above | 10% | Under 7% | 19% |

## What each change gains

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The search by numbers. Nanoseconds a row. | Time first; series first; by tenant | 77; 111; 57 | 58; 84; 48 |
| Taking long stretches of one value, or of one input, whole | The same | 58; 84; 48 | 54; 83; 43 |
| Up to 128 pages between trials, not 32 | The same, in another run | 53; 81; 37 | 51; 78; 36 |
| Checking a dictionary's texts for UTF-8 once | The Go writer, on the same | 104; 102; 94 | 85; 76; 75 |
| Copying small rows of sstables by fixed sizes | Series first | 171 | 153 |
| Trying a large page of numbers on a sample. CPU seconds. | 200 columns from pyarrow | 0.55 | 0.46 |
| Finding a sparse column's values by set bits | 100 sources with ten columns each, through a real worker | 5.3 | 4.3 |

On the shapes of `peers/merges`, to which the search was not tuned, narrow files took 12 to 28% less, nested ones 5 to 8% less, and strings the same. No output was larger, and the nested one was 8% smaller.
The lab's files from the Go writer are from 3% smaller to 1% larger. Merged with the series first, they are 2% larger.

## The search

[An earlier trial](moving-by-batch.md#what-was-dropped) of such a search was no quicker than the library, and neither was the first one here.

| Design | Nanoseconds a number; the library takes 25 to 55 | Size against the library's |
| --- | --- | --- |
| No branches: three candidates for each number, ranked by the bits that they save (commit 9134184e) | 24 to 54 | From 9% smaller to 27% larger, with Huffman codes |
| **The first of four candidates that fits, with branches** | 12 to 35, and about 7 more with Huffman codes | Floats: from 21% smaller to 3% larger, with codes. Small integers: up to 16% larger. |

**The wrong guess** was that mispredicted branches were the library's cost. Without them, the loops had about 170 instructions for each number, and a core that shares its units with another thread cannot hide those.
Looking up the whole value first is what made the sizes right. A trial keeps the library wherever it does over 3% better, so small integers lose nothing. Huffman codes are used only where they are needed to come that close.

The price is an entropy coder of our own for the sequences. Its frames are fuzzed against the library, 6,000 random ones were read alike by pyarrow's libzstd, and the tests have pyarrow, DuckDB and polars read such pages. No decoder in Java was tried.

## What failed

| Trial | Result |
| --- | --- |
| A Snappy encoder that looks only at the ends of rows (commit 289dbda3) | 36 to 57 ns a row on metrics against the library's 38 to 55, and 24 to 63% larger. It was not tuned further. |
| Hashing each key from the state of the key before (commit 4dde5498) | 3% of a merge, for a second copy of XXH64. Removed. |
| Batches of 4,096 rows, to fit the first cache | 9 to 19% slower |
| A larger buffer for the run that had most of the last batch | No gain |
| Judging a page by a sample and by whole numbers that recur | A nested file grew by 16%, since its coordinates share only low halves. The probe now looks at those. |
| Leaving out the MD5 on SeaweedFS | Version 4.18 stores an object whose CRC32C is wrong, and refuses a wrong MD5. So the MD5 is the only check there. |

## What stands in the way

[The whole backfill](../docs/performance.md#a-backfill-of-large-files) gains less than a warm merge. About half of its time is in sstables, the kernel and checksums, which gained little or nothing, and its four workers are new, so they read their first jobs back.
On the quiet machine it took 21 to 24 CPU seconds a GB, where smaller runs of the same build took 13 on the busy one. That difference was not traced. The quiet machine was newly started, so first touches of memory are a likely part.

What remains is flat. In a warm merge of Parquet with late rows, decoding Zstandard is 19%, compressing 20%, copies 11% and the digest 8%, and every row must be decoded for that digest.
Overlapping sstables spend a third on Snappy's thorough search, which keeps their outputs from growing by 13%. Strings spend about half in Zstandard.
