# A dataset that was registered with DuckDB by hand lost rows

**Found by** a model that compared queries with a copy of the rows.

**How it showed.** `f > 0` counted 60 rows of 93. The manual only warned of it.

**Cause.** DuckDB has pyarrow apply the filter, and the two differ on NaN and on units of time.

**Fix.** The dataset refuses such a filter from DuckDB, which it knows by how it fetches the method, and names `duckdb()`.

**Cost.** Such queries fail where some were right.

**Test.** `test_a_dataset_refuses_the_filters_that_duckdb_means_otherwise`.

**A second try.** A model then lost rows with `NULLS FIRST` and a limit, for which DuckDB hands over only the test for nulls. That cannot be told from a written `IS NULL`, so both are refused,
as is a filter on a column with infinite dates (`test_a_dataset_refuses_the_filters_that_duckdb_hands_on_in_part`).
