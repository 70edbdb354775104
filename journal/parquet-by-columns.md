# Merging Parquet by columns

**Decision (stands).** A Parquet merge finds the order from the sort columns, a window of about a million rows at a time, and then moves each other column through it
in batches. It reads and writes pages itself, on parquet-go's encodings and Thrift structures. Inputs are first copied whole, to memory or to a temporary file.

**Problem.** Through the row loop a merge ran at 0.14 to 0.35 times the fastest of pyarrow, polars and DataFusion. It fetched wide files 12 times over, swelled delta-encoded metrics up to 7.9 times,
and took 1.6 GiB for 175 kB of inputs. It also [misread some pages, and could not keep a dictionary's order](parquet-marks.md).

## Options

| Option | Result |
| --- | --- |
| parquet-go's column readers and writers | A prototype reached 0.6 to 1.9 times the fastest peer with no merging at all. Not built. |
| All inputs in memory, one dictionary for the whole job | That prototype: 1.5 to 3.8 times with no store, and no bound on memory |
| **Windows and batches, with our own pages** | Chosen. It holds one page and dictionary for each run, whatever the number of columns. |
| Ranged reads of each column | The checksum needs every byte in order, so they would be fetched twice. A copy also makes it free to read all page headers first, which gives the memory needed and the inputs' encodings. |

## Figures

`peers/merges/race.py --seed 11` at f3c4f55, three alternating rounds, in CPU seconds. The machine was shared and very busy, so trust only the ratios. Tamp's time is a real worker's second job, with
its requests and checks. DuckDB and polars' `merge_sorted`, and polars on nested rows, were left out as slower. Size is over that of pyarrow's defaults.

| Shape | Fastest peer | Its runs | Tamp's runs | Ratio of medians | Size |
| --- | --- | --- | --- | --- | --- |
| Narrow, fine | DataFusion | 3.14 / 2.30 / 2.35 | 0.91 / 1.12 / 1.24 | 2.10 | 0.84 |
| Narrow, stretches | pyarrow | 2.24 / 1.67 / 2.10 | 1.01 / 0.87 / 0.82 | 2.41 | 0.99 |
| Nested, fine | pyarrow | 4.05 / 3.64 / 3.24 | 1.54 / 1.92 / 1.77 | 2.06 | 0.83 |
| Nested, stretches | pyarrow | 3.98 / 4.39 / 3.28 | 2.10 / 1.95 / 1.29 | 2.04 | 0.86 |
| Strings, fine | polars | 2.44 / 2.17 / 2.46 | 1.31 / 1.44 / 1.27 | 1.87 | 0.94 |
| Strings, stretches | DataFusion | 2.44 / 3.01 / 1.99 | 1.25 / 1.20 / 1.44 | 1.95 | 0.97 |
| Wide, fine | pyarrow | 3.37 / 2.98 / 2.84 | 1.37 / 1.57 / 1.07 | 2.18 | 0.88 |
| Wide, stretches | polars | 5.12 / 3.47 / 3.01 | 1.14 / 1.04 / 1.65 | 3.04 | 0.89 |

A worker's first job of a schema is read back, and took 0 to 60% longer, usually about 30%. Ten files of 100 rows take 1.0 ms.

## What each change gave

The first version (7cd5c58) took 1.3 to 2.1 times the prototype's time, and the next (0ed0e8e) 0.6 to 1.2 times. They were not timed apart, since the noise was larger than most of them. These are shares of a profile, before and after.

| Change | Before | After |
| --- | --- | --- |
| Plain texts get their lengths as deltas if a trial says so. A length before each value gave Zstandard a useless match for every row. | Its matching was 27% of strings | 22%, of about half the time, and a 5% smaller file |
| Bounds of texts by a 16-byte prefix, and once for each entry of a page | Comparing was 6% | Under 1% |
| Readers stay open between windows if that takes under four times the memory. pyarrow 20 writes pages of a million codes, which each window decoded again. | Zstandard's decoder had 1.29 s of narrow's profile | 0.63 s |
| Sort words of 8 bytes in place of 16 | 10% of narrow | 6% |
| The dictionary is probed with no branch | 12% of narrow | 13%, of two thirds of the time |

Pages that shrink by under 4% also skip Zstandard for the next seven.

Shapes that had not been tuned to (a random text as the key, a time as the first sort column, 40 disjoint files) showed the worst gap in Snappy, which is pyarrow's default. Its "better" encoder took
1.6 to 2.0 s for strings and the plain one 1.0 s, for 94 MiB against 100, where pyarrow makes 109. The plain one is used.

## What did not work, and what is left

- **Small, simple jobs** gain less: single runs beside pyarrow's sort gave 1.4 times its speed for 2 million rows in 40 disjoint files, or with a time as the first sort column.
  Disjoint files are decoded and encoded again, where their row groups could be copied.
- **Dictionaries of numbers** are up to 45% of narrow on a busy machine: 17 ns a value for 100,000 doubles, nearly all in missed caches. Keeping close integers in one cache line made no clear difference for times,
  and cannot help doubles. One dictionary for the whole job would fix it, as in the prototype, at the price of a third form of vector and of memory that follows the job.
- **A running total in the hash of lists,** to save a dependent store, was slower: 292 to 315 µs a batch against 234 to 243.
- **Pooling readers between jobs** would save about 6% in clearing memory. It was not built: one job's large buffers would stay in use outside every later job's budget.
- **Byte-stream split** makes a metric's sample 1.58 bytes where we make 1.69, but Spark 4's usual reader lacks it. It is kept and never introduced.
- **Requests,** [since cut](moving-large-files.md). 617 MB take 81 reads and 89 requests to write, against 415 before for as much. A third of that would need parts or reads of 16 MiB, and so twice the buffers for each transfer.
- **Wrong guess:** that a file's end could be planned. A row group's size is known only after its last column, so groups are a quarter of the target and a file ends at the nearest one.

## Memory

pyarrow checks a page's size every 1,024 values, so ten files of 100 kB rows had a page of 100 MB each. Merging fewer runs at a time would still hold two. Each such file is rewritten alone
into small pages, and the worker's peak fell from 1.6 GiB to 367 MiB, and to 187 MiB once it collected garbage between the files.

A scan needs all columns at once, so it copies a row group at a time. `tamp scan --limit 1` of 10,000 runs peaks at 62 MB for sstables and 127 MB for Parquet, by merging 256 runs at a time through a temporary file.
`scan --key` in five merged files of 576 MiB fetched 2.1 MB, which is a page of each column. A file with no page index, as pyarrow writes by default, is read from the start of the row group.
