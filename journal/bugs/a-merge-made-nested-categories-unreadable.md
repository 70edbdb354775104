# A merge made nested categories unreadable

**Found by** a model that tested the unchanged programs.

**How it showed.** In an append-only table with the safe defaults, pyarrow's `ParquetFile.read` failed on a merged file with ordered categories in a struct.

**Cause.** Such a file must have one row group. That rule hung on a count which is set only if a table cannot split keys.

**Fix.** The rule goes by the schema alone.

**Cost.** None.

**Test.** `test_nested_categories_stay_readable_in_a_table_whose_keys_may_span_files`.
