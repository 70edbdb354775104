# A table's view replaced one whose name differed in case

**Found by** a model that tested the unchanged programs.

**How it showed.** With the tables `Events` and `events` in one DuckDB connection, a query of the first gave the second's rows.

**Cause.** DuckDB ignores the case of names, even in quotes.

**Fix.** `duckdb()` refuses the second, and says how to name it otherwise.

**Test.** `test_a_view_does_not_replace_one_whose_name_differs_in_case`.
