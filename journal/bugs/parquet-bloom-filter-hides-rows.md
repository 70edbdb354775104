# A merge added a Bloom filter that hid rows from DuckDB

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 250 rows with -0, NaN or unprintable bytes were found before a merge, and none after it.

**Cause.** Rows that had no filter got one, and DuckDB probes for those values with other bytes.

**Fix.** A chunk has a filter only if every input had one, and it holds no NaN or -0. `tamp verify --contents` names older outputs whose filters hide rows, and a merge removes those filters.

**Cost.** A column with filters in only some inputs loses them.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, which now also seeks values with DuckDB, polars and pyarrow. `TestWhatAnOlderMergeIntroducedIsNamedAndRemoved`.
