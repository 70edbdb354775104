# Where a Parquet table's schema lives, and how types survive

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
