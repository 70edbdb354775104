# A dataset that was made from a snapshot's lost its guards

**Found** by a model, in a test of the real programs. DuckDB gave wrong rows for `NULLS FIRST LIMIT` on `dataset.replace_schema(...)`.

**Cause.** That method returns pyarrow's own class, which neither refuses DuckDB's filters nor minds NaNs. So do `sort_by`, `join` and `join_asof`.

**Fix.** All four return the package's classes.

**Cost.** None.

**Test.** `test_a_dataset_that_is_made_from_another_refuses_the_same_filters`.
