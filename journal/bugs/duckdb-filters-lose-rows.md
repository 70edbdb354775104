# DuckDB's own filters lost rows of the view

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** `ORDER BY x NULLS FIRST LIMIT n` gave only the nulls. Lists and joins missed infinite dates. A column with no name took another's.

**Cause.** DuckDB hands pyarrow only a part of the filter that it makes for a limit, and passes lists through Python's `datetime`.

**Fix.** The view has a join that drops no row, and stops the filters made during a query. A column with times beyond Python's is filtered by DuckDB.

**Cost.** Joins and limits no longer skip row groups. Written filters still do.

**Test.** `test_the_view_answers_as_a_copy_does`, `test_a_column_with_no_name_takes_no_others`.

**What did not work.** A cross join with one row, and an unnest, let those filters through.
