# A long filter killed Python, or failed in DuckDB's view

**Found by** a model that tested the unchanged programs.

**How it showed.** `where=` with 24,000 integers, or 15,000 floats, ended the interpreter with a segmentation fault. A query of the view with 1,000 `OR`s raised `RecursionError`.

**Cause.** Each float, and each stretch of neighbouring integers, became a test of its own for Arrow. The view's filter was taken apart by one call for each term.

**Fix.** Floats and short stretches join one set. A filter of the view that is too deep chooses no files, and is still applied to the rows.

**Cost.** None.

**Test.** `test_a_long_list_of_values_is_one_test` and `test_sql_may_have_a_long_chain_of_ors`.
