# A dataset that was made from a snapshot's lost its guards

**Found** by a model, in a test of the real programs. DuckDB gave wrong rows for `NULLS FIRST LIMIT` on `dataset.replace_schema(...)`.

**Cause.** That method returns pyarrow's own class, which neither refuses DuckDB's filters nor minds NaNs. So do `sort_by`, `join` and `join_asof`.

**Fix.** All four return the package's classes.

**Cost.** None.

**Test.** `test_a_dataset_that_is_made_from_another_refuses_the_same_filters`.

**polars.** A model found that `scan_pyarrow_dataset` loses NaN rows in the same way: `f > 5` gave 25 rows for 50. A filter that comes from polars is now refused if it names a column that has a NaN, which costs a read of that column (`test_polars_loses_no_nan_by_a_filter`).
Only the caller's module tells polars from others.

**Still open.** A union of datasets is pyarrow's own class, and never calls its children's Python methods when it is scanned. So DuckDB's filters are not refused (`test_duckdb_finds_nan_in_a_union_of_datasets`), and `UnionDataset` itself drops the filter that holds a range of keys (`test_a_union_that_is_made_by_hand_keeps_a_range_of_keys`).
Both happen to any dataset of pyarrow's. No fix was coded. The one hook, `_scan_options`, would make `pyarrow.dataset.dataset` refuse every union, sound uses too. Fragments that hold only the range would need the end row groups of every file in memory, with all their columns.
