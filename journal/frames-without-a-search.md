# Frames without a search

**Decision (stands).** A Parquet page gets Zstandard's search for repeats only if a trial shows that it pays. Otherwise Tamp writes the frame itself, from the bytes that all the page's values share.

## The problem

Merges may not bring in deltas, since some readers misread them. So integers are plain, and the library spent 45 ns on each to find that its high bytes equal the last one's.
Zstandard was from a quarter to over half of every shape's profile, and wide files had fallen to 1.4 times the fastest engine.

## Options

| Option | Result |
| --- | --- |
| **Frames whose sequences are all alike**, which a block states once | Chosen. 16,384 integers take 61 µs against 732, and 49.2 KB against 52.2. It serves ids of one length too. Huffman codes are still the library's. |
| Reading them with the library | 6 to 10 ns a value. Wrong guess: that its loads waited for its stores. Copying from up to 64 values back made little difference. |
| **Reading them directly** | Chosen. That decoding fell from 229 ms of a wide job to 57. It takes only what the writer would make, and is fuzzed against the library. The price is that a job's reading back no longer passes these pages through another's decoder. |
| A search of our own, with its entropy coder | Not built. It would repeat most of the library. |
| Huge pages for the worker's heap | No gain on first or later jobs in three runs, so they were removed. The figures below were taken with them. |
| No MD5 on a new worker's first upload in parts | Kept, and not timed alone. The server has by then shown that it knows CRC32C. |

About 3,700 frames of every stride were read alike by libzstd 1.5.4 and 1.5.7, and the tests have pyarrow and DuckDB read such pages. No decoder in Java was tried.

Each alone, on 200 columns, in CPU seconds on a busy machine: with neither, 1.43 / 1.38 / 1.18; with the writer only, 1.27 / 0.88 / 1.06; with both, 0.92 / 1.19 / 0.71. The output fell from 104 MB to 94.

## Figures

A fresh seed, ten cases side by side on 32 cores, alternating with 9b995ff. CPU seconds on `tamp store`. Tamp's inputs had been rewritten by its own writer, and the engines read pyarrow's. Files that Python appends gain nothing from direct reading.

| Shape | Fastest engine | 9b995ff | Now | Now, a first job |
| --- | --- | --- | --- | --- |
| Narrow, fine | 2.01 / 2.12 / 2.12 | 2.17 / 1.66 / 1.48 | 0.78 / 1.00 / 1.16 | 1.25 / 1.19 / 1.05 |
| Narrow, stretches | 1.78 / 1.93 / 1.83 | 1.27 / 1.01 / 0.79 | 1.64 / 1.19 / 1.28 | 1.46 / 1.68 / 1.55 |
| Strings, fine | 2.20 / 2.23 / 2.33 | 2.03 / 1.89 / 2.09 | 1.39 / 1.25 / 1.63 | 1.70 / 1.69 / 1.59 |
| Strings, stretches | 1.93 / 2.40 / 2.09 | 2.17 / 1.66 / 1.99 | 2.14 / 1.63 / 1.21 | 1.67 / 1.76 / 1.65 |
| Nested, fine | 3.43 / 4.05 / 3.39 | 1.68 / 1.62 / 1.80 | 1.36 / 1.40 / 1.40 | 1.97 / 1.81 / 2.25 |
| Nested, stretches | 3.33 / 3.57 / 3.39 | 1.88 / 1.37 / 1.36 | 1.38 / 1.54 / 1.41 | 2.01 / 2.53 / 1.89 |
| Wide, fine | 2.98 / 3.51 / 2.94 | 2.31 / 2.11 / 1.93 | 1.08 / 1.40 / 1.12 | 1.35 / 1.72 / 1.48 |
| Wide, stretches | 2.94 / 3.07 / 3.10 | 2.61 / 2.17 / 2.43 | 1.05 / 1.44 / 1.09 | 1.34 / 1.39 / 1.29 |

## Where twice the fastest engine is missed

- **Strings.** Messages need the search. It and its decoding are about 40% of the profile, Huffman codes 17% and the digest's hash 7%. Those alone would allow about 2.8 times, so twice needs the rest to shrink by a third.
- **Narrow, in stretches, is slower than in 9b995ff.** Its times recur, so the search makes 1.4 bytes of each where a quick frame makes 3, and is about half of the job. 9b995ff wrote 45 MB for 41, where this writes 36.
- **A first job** is read back, which usually adds a fifth to a half. That check was kept. Only wide files reach twice with it.

## Outputs that swelled

Thirteen tables of metrics were made with pyarrow, to find why. Bytes of one column:

| Cause | Remedy | Inputs | Before | After |
| --- | --- | --- | --- | --- |
| An estimate overruled a dictionary that had served well | What the inputs really took counts too | 7,662 | 15,579 | 6,665 |
| parquet-go packs each eight codes in which a run ends, so sorted columns went plain | Long runs are written as runs | 232 | 901 | 233 |
| The library's fastest level finds less than libzstd's | A thorough search for a column that would outgrow its inputs | 188,736 | 232,948 | 177,265 |
| Each small page had to learn the repeats again | Pages that shrink well take four times the values | 22,625 | 27,045 | 13,620 |

At first any page could get the thorough search, and random coordinates then took a fifth of a nested job for 1% of its size. It is now only for pages that shrink to a quarter.

Eleven of the tables now merge to between 0.75 and 1.09 of their inputs. **Two still grow, by 1.6 and 2.0 times.** Their files hold unrelated counters whose rows alternate, so the deltas themselves are larger once merged.
