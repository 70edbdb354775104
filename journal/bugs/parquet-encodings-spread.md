# A merge gave rows an encoding that their reader lacks

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** fastparquet read 89,989 of 90,000 integers wrongly after a merge. One input with byte-stream split on integers, or deltas on decimals, made all rows unreadable to DuckDB or polars.

**Cause.** The writer introduced deltas wherever they were smaller, and spread any one input's encoding.

**Fix.** An encoding other than plain and dictionary, and Brotli or LZ4, is written only if every input has it. An older merge's output counts as not having it.

**Cost.** Rising integers and times take more bytes: 1.6 million rows of metrics merged to 6.76 MB, against 3.85 MB before. Pages of plain numbers are shorter, so that a seek fetches no more than before.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, which also compares the encodings.

**What did not work.** The first fix kept deltas for integers, since pyarrow, DuckDB, polars and Spark read them. A list of known readers was the mistake.

No narrower rule keeps the promise: for any type there is a reader of plain and dictionary pages that lacks deltas, and a file does not say who reads it. A writer whose readers have deltas gets them in every merge by using them in every file.
