# A dataset that was made from a snapshot's lost its guards

**Found** by a model, in a test of the real programs. DuckDB gave wrong rows for `NULLS FIRST LIMIT` on `dataset.replace_schema(...)`.

**Cause.** That method returns pyarrow's own class, which neither refuses DuckDB's filters nor minds NaNs. So do `sort_by`, `join` and `join_asof`.

**Fix.** All four return the package's classes.

**Cost.** None.

**Test.** `test_a_dataset_that_is_made_from_another_refuses_the_same_filters`.

**polars.** A model found that `scan_pyarrow_dataset` loses NaN rows in the same way: `f > 5` gave 25 rows for 50. A filter that comes from polars is now refused if it names a column that has a NaN, which costs a read of that column (`test_polars_loses_no_nan_by_a_filter`).
Only the caller's module tells polars from others. A model then found three more filters that differ, which are refused too: a list of floats, a comparison with NaN, and a negated list on a column with nulls (`test_polars_is_refused_the_lists_that_pyarrow_reads_otherwise`).

The look at the caller's stack was later removed, and those refusals and tests with it, so the rows were lost again. polars hands over a plain pyarrow expression and does not apply it again, so no answer is right for both it and a program that means pyarrow's.
But it always calls `to_batches` with `columns` and `filter` by name. That form of call now refuses those filters, for any caller, and names a call for each meaning. Of 21 filters tried, two more differed: a list's test that is compared with false, or tested for null.
The test is `test_polars_keeps_rows_that_its_filters_lose_in_any_dataset`.

**Still open.** A union of datasets is pyarrow's own class, and never calls its children's Python methods when it is scanned. So DuckDB's filters are not refused (`test_duckdb_finds_nan_in_a_union_of_datasets`), and `UnionDataset` itself drops the filter that holds a range of keys (`test_a_union_that_is_made_by_hand_keeps_a_range_of_keys`).
Both happen to any dataset of pyarrow's.

*DuckDB's filters: no right answer is possible.* A union of two tables in memory, with no Tamp, also counts 0 for `f > 5`. The union applies the filter after the rows have left its children, so any child that gives its true rows loses the NaN.
That leaves refusing unions. With a key in `_scan_options`, `pyarrow.dataset.dataset` refused every union, sound ones too, and `UnionDataset` still took it. That was undone.

*A range of keys: an attempt failed.* Row groups at the ends of the range were replaced by filtered copies. With `min_key=5` on six files of 192 MiB in all, `dataset()` then held 192 MiB, against none, so a wide range of a large table would exhaust memory in plain use.
And the union still counted 11,033,130 rows for 5,999,970, since pyarrow [counts a part of a file as the whole](python-count-of-overwritten-rows.md). That was undone.

*A range of keys: now refused.* The dataset has a missing file for each way in which a row can lie outside the range, with that as its partition. The range's filter keeps a scan from opening those. A union that has dropped the filter fails at the first, whose path says why (`test_pyarrows_union_cannot_forget_a_range_of_keys`).
A `where`, and a part of a joined cell, have such files too (`test_pyarrows_union_cannot_forget_a_where`). A complement can take very many, so only the first 32 are made. A union whose own filter skips all of those still forgets the `where`.
One file that only the snapshot's filter skips would end that. It would need a second name for a column, and pyarrow's only other one, the position, means different columns in different files.
The file for `IS NULL` first had `is_valid` as its partition. A model found that pyarrow then crashes on any filter of floats, which calls `random()`. It is now the range of all the type's values.
