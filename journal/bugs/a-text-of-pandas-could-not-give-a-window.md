# A text of pandas could not give a window

**Found by** a model that tested the unchanged programs.

**How it showed.** A table with `--window-by day` refused pandas' folders `day=2027-01-05`, if the days had been text. No release had this bug.

**Cause.** A copy [keeps the type that pandas had](a-copy-contradicted-its-pandas-types.md), even for a column that cannot be text.

**Fix.** The window's column and the version's take their types from their values.

**Cost.** None.

**Test.** `test_a_text_of_pandas_is_a_date_where_the_table_needs_one`.
