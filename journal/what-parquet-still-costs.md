# What Parquet still costs

**Decision (stands).** `tamp put` converts four files at once. Merges stay as they are, since each trial that was clearly faster wrote larger files.

## Puts

A put [converts its files](one-schema.md), where 9b995ff stored them as they came, and it did so in turn.
These are ten files of strings, of 6 MB each, put into a table that has their columns. Three runs alternated on two busy cores. The stores were models in memory: the distant one takes 20 to 50 ms, has no tail, and carries 90 MB/s a connection.

| | Distant, seconds | Local, seconds | CPU seconds | Peak MiB |
| --- | --- | --- | --- | --- |
| 9b995ff | 1.58 / 1.63 / 1.77 | 0.56 / 0.71 / 0.54 | 0.6 to 0.8 | 72 to 83 |
| One at a time | 2.63 / 2.62 / 3.03 | 1.72 / 1.75 / 1.72 | 1.6 to 2.0 | 130 to 135 |
| **Four at once** | 1.43 / 1.58 / 1.81 | 1.07 / 1.27 / 1.04 | 1.6 to 2.1 | 203 to 221 |

The roofline is the CPU over the cores, which is 0.9 s here. **A put is still slower than in 9b995ff** on a local store with two cores, and one of a single file gains nothing.
A table's first put reads each file once more, and took 1.5 to 2.0 s on the distant store, against 1.7 to 1.8.
Conversions share 512 MiB, and one that needs more runs alone. Storing a file that needs no conversion as it came would save the CPU, but would leave it without a seal. That was not built.

## Figures

CPU seconds at 3442ea3c, alternating with 9b995ff, on a fresh seed. Ten cases ran side by side on a quiet machine of 32 cores, with three cores each.
DataFusion and polars' sort ran beside this build, and pyarrow and polars' merge beside 9b995ff. This build's turns used a fifth more of the machine, which may have slowed it.

| Shape | Fastest peer | 9b995ff | Now | 9b995ff, a first job | Now, a first job |
| --- | --- | --- | --- | --- | --- |
| Narrow, fine | pyarrow 3.18 / 3.10 / 3.27 | 1.39 / 1.61 / 2.00 | 1.36 / 1.15 / 1.34 | 2.81 / 2.31 / 2.00 | 1.45 / 1.42 / 1.38 |
| Narrow, stretches | pyarrow 2.76 / 2.40 / 2.37 | 0.95 / 1.47 / 1.21 | 1.96 / 2.00 / 1.86 | 2.40 / 1.98 / 1.23 | 2.08 / 1.88 / 2.35 |
| Strings, fine | polars 3.09 / 2.91 / 2.71 | 2.92 / 2.42 / 2.41 | 1.97 / 1.96 / 1.74 | 4.00 / 2.49 / 3.16 | 2.23 / 1.99 / 2.38 |
| Strings, stretches | polars 3.14 / 2.72 / 2.57 | 2.02 / 1.68 / 2.48 | 1.95 / 1.98 / 1.63 | 3.68 / 2.96 / 2.37 | 2.55 / 2.16 / 2.14 |
| Nested, fine | pyarrow 4.42 / 5.41 / 4.74 | 2.10 / 2.04 / 2.05 | 2.09 / 1.75 / 2.33 | 4.00 / 3.07 / 2.46 | 2.57 / 2.12 / 2.72 |
| Nested, stretches | pyarrow 4.80 / 4.34 / 4.04 | 2.47 / 1.43 / 1.68 | 2.24 / 1.78 / 2.30 | 4.08 / 2.82 / 2.30 | 2.87 / 2.51 / 2.11 |
| Wide, fine | polars 2.94 / 3.02 / 3.08 | 2.38 / 2.28 / 2.29 | 1.37 / 1.59 / 1.79 | 3.97 / 2.99 / 3.13 | 1.98 / 2.31 / 1.98 |
| Wide, stretches | polars 3.01 / 3.22 / 3.15 | 2.45 / 2.48 / 2.60 | 1.30 / 1.26 / 1.25 | 4.18 / 4.55 / 2.76 | 1.68 / 2.21 / 1.97 |
| Sstables, small rows | Pebble 5.28 / 5.95 / 5.50 | 3.23 / 2.81 / 2.81 | 3.33 / 2.88 / 3.08 | 5.44 / 4.46 / 4.89 | 5.38 / 4.65 / 4.66 |
| Sstables, wide rows | Pebble 1.86 / 1.97 / 1.92 | 1.28 / 1.75 / 1.35 | 1.48 / 1.36 / 1.57 | 2.48 / 1.82 / 2.12 | 1.73 / 2.01 / 1.91 |

**Narrow files in stretches take 1.6 times as long as in 9b995ff,** for 36 MB against 45. The medians of nested files in stretches and of sstables are worse too, but within that release's range. Those were not profiled.
Backlogs of Parquet on the distant store were not timed again. They had been at 1.5 to 3.0 times the engines' speed on local files, against 1.0 to 1.7.

## Profiles of merges

Shares of `BenchmarkFolder`, on files in stretches as `tamp put` stores them:

| | Narrow | Strings |
| --- | --- | --- |
| Zstandard's search | 22% | 24% |
| Coding what it found | 11% | 8% |
| Decoding the inputs' repeats | 9% | 12% |
| Huffman codes, mostly of random ids | 1% | 16% |
| Dictionaries of numbers, mostly cache misses | 26% | |
| Hashing texts for the digest | | 7% |

So two thirds of either job is in libraries or waits for memory. With these formats and libraries the roofline is 1.5 times today's speed, and only if ordering, checking and copying cost nothing.

A real worker's first job of strings took 1.68 CPU seconds, and its second 1.01. Reading the output back took 0.33 of the difference, and page faults 0.10. The rest was spread over the same code as in the second job, and was not explained.
That check stays, since it alone finds a faulty writer before the inputs are deleted. So a first job's roofline is 1.3 times a warm one's time.

## Trials

Narrow metrics in stretches. Each time is the least CPU of three jobs, in three alternating runs on a busy machine. The dictionary's ran beside the others, on pyarrow's files as they came, from which a merge keeps it.

| | Seconds | Output, MB |
| --- | --- | --- |
| **As it is: plain times, with a search** | 0.86 / 1.06 / 1.20 | 36 |
| Times in a dictionary | 0.70 / 1.03 / 0.98 | 44 |
| No search | 0.79 / 1.00 / 0.78 | 53 |
| Pages of a quarter of the size | 1.22 / 1.06 / 1.03 | 37 |
| A dictionary's table at half the size | 0.93 / 0.97 / 1.06 | 36 |
| Its hashes and its loads in separate loops | 0.86 / 1.34 / 1.13 | 36 |

The dictionary would win back about a fifth of the time, for a fifth more bytes, and its output is larger than its 41 MB of inputs. At $0.04 for a core's hour and $0.023 for a GB's month, the smaller file repays its 0.2 s in nine hours, and the whole gap to 9b995ff in thirty.
Smaller pages did not help strings either: 1.11 / 1.10 / 1.29 s, against 1.03 / 1.10 / 1.24. A search by whole values would need [an entropy coder of our own](frames-without-a-search.md#options), and was not built.

## Swelling

pyarrow made nine new pairs of zstd files with delta-encoded times and counters, and a gauge of one decimal. They merged to between 0.84 and 1.07 times their size, which was highest where only one file had deltas.
A tenth, in which unrelated counters alternate, grows from 295 KB to 462. pyarrow also makes 462 KB of those merged rows with the inputs' encodings, so the order causes that, and not the writer.
