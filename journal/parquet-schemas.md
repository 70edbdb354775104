# Where a Parquet table's schema lives, and how types survive

**Partly overturned.** The schema still lives in the format options. An output no longer takes one input's metadata, and types need not be equal: see
[what values mean](parquet-marks.md). parquet-go's page reader and writer, and so the workarounds below, [are gone](parquet-by-columns.md).

**Problem.** An incompatible file must be refused at ingest, a new nullable column must merge, and the coordinator never opens a file.

| The schema is in | Why not |
| --- | --- |
| The files only | A writer must read other files to check its own, and two writers can race. |
| Each file's blob | The same race, and it is stored a million times. |
| Format options, fixed at creation | Two writers can add one column with two types, which only a merge would find. |
| **Format options, replaced under the table's revision** | Chosen. The first writer to declare a column wins, and the second is refused with the cause. |

The options hold a short text for each column, not the Parquet schema, because every lease carries them and a Python writer must compute them. A merge
takes the real types from its inputs' footers, and repeats the check in case a writer skipped it. No option was timed: this is about correctness.

**Parquet's types are not enough.** Arrow stores `duration[s]` and `duration[ms]` as the same INT64, so a merge of the two would change values without an error. The
text therefore includes units, zones and fixed list sizes from the Arrow schema.

**Keeping types.** parquet-go rebuilds a footer from its own types, which have no FLOAT16 and add annotations. We give it bare physical types and then put the inputs'
schema elements back into the footer that it wrote. Statistics that its ordering could get wrong are removed in the same step.

**Digests.** A row's hash must not change when a merge gives it a new null column, so its encoding names columns and leaves out the null ones.

**Wrong guesses.**
- I first dropped the Arrow schema when a DuckDB file added a column that it did not cover. The output then had other type texts than its table, and its next merge
  would have named it as bad. Missing Arrow fields are now derived from the Parquet types.
- pyarrow 25 writes version 2 pages with no values, and parquet-go panics on them, in v0.32.1 and in v0.34.1. I assumed that they only end a chunk, but 29 of 60 files written with random
  page settings still failed. The reader now passes over such a page, and the chunk's count of values shows that nothing was lost. All 60 then merged.

## What a check of parquet-go found

A digest cannot catch a decoder's mistake, since the same decoder made it. So outputs were compared with inputs through DuckDB and pyarrow, this time with values
of every width. The earlier interop cases had small, regular numbers and few pages.

| Assumption | Found | Now |
| --- | --- | --- |
| A page decodes rightly or fails | **A merge changed values silently.** DuckDB 1.5 with `parquet_version v2` writes INT32 deltas of 33 bits, which the format forbids, and parquet-go (v0.32.1 and v0.34.2) unpacks them as other numbers: 99,999 of 100,000 random values. It also refused an unsigned first value of 2^31 or more. | Such chunks are read as INT64 and cut. Refusing them would have refused every such file with an INT32 column of many values, and parquet-go lets no standard encoding be replaced. |
| A page index has bounds for each page | A fixed-length column, such as a UUID, got none for a page of nulls, so later pages had others' bounds | Fixed by going to v0.34.2 |
| A page's maximum is at least its values | Not for values that start with sixteen `ff` | The same |
| Bounds are valid values | They were cut at 16 bytes, even inside a character | They are cut at 4 KiB |
| Field ids survive | parquet-go cannot tell 0 from none, and DuckDB's `FIELD_IDS 'auto'` starts at 0 | Documented. Keeping it would take a footer codec of our own. |

These held: the order of row groups' bounds for unsigned, decimal and fixed-length columns; page checksums are verified; encrypted files are refused with either kind of footer;
VARIANT and GEOMETRY columns survive. After the fixes, 600 files with random encodings, widths, nulls and page sizes merged to the same values.
In two runs each on a busy machine, the small job's benchmark went from 1.7 ms to 2.0 ms, and the large one's from 1.2 s to 1.1 s.
