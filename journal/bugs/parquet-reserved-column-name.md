# A column named `__filename` made every query fail

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** One append with that column was confirmed. No query of the table worked afterwards.

**Cause.** pyarrow adds four such columns to every dataset.

**Fix.** Python and Go refuse those names. For a table that has one, `dataset()` and `tamp verify --contents` name it, with the way out.

**Cost.** None.

**Test.** `test_a_column_that_could_not_be_read_or_merged_is_refused`; `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, case `reserved-name`.
