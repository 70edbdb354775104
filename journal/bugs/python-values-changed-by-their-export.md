# An append stored what another library's export had changed

**Found** by a model, in tests of the real programs. Times as objects lost digits or zones in a dict or an index. A polars `Object` was stored as its address, NumPy's bytes only up to a zero, and DuckDB's `UHUGEINT` as a negative number.

**Cause.** `pyarrow.table` was trusted with anything, and [the earlier check](python-times-as-objects-cut.md) saw only a frame's own columns.

**Fix.** `_sources.py` converts by itself what it can, and refuses the rest. It looks at dicts, indexes and nested objects too. A column that is itself a dict, series with different indexes, and an integer among times are refused as well.

**Cost.** A loop in Python over objects that hold times, and over NumPy's texts.

**Test.** `test_values_that_would_change_are_refused` and `test_columns_of_other_libraries_are_stored_whole`.
