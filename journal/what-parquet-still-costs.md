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

The dictionary would win back about a fifth of the time, for a fifth more bytes, and its output is larger than its 41 MB of inputs. At $0.04 for a core's hour and $0.023 for a GB's month, the smaller file repays its 0.2 s in nine hours.
Smaller pages did not help strings either: 1.11 / 1.10 / 1.29 s, against 1.03 / 1.10 / 1.24. A search by whole values would need [an entropy coder of our own](frames-without-a-search.md#options), and was not built.

## Swelling

pyarrow made nine new pairs of zstd files with delta-encoded times and counters, and a gauge of one decimal. They merged to between 0.84 and 1.07 times their size, which was highest where only one file had deltas.
A tenth, in which unrelated counters alternate, grows from 295 KB to 462. pyarrow also makes 462 KB of those merged rows with the inputs' encodings, so the order causes that, and not the writer.
