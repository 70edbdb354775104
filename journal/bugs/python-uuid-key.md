# A table sorted by a UUID could not be read by key

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** "Function has no kernel", also for JSON and for wide decimals in `duckdb()`.

**Cause.** pyarrow compares a row group's bounds in the column's type, and has no comparison of extensions.

**Fix.** Row groups are chosen from a footer without Arrow types, and their rows are filtered as bytes.

**Cost.** Such a read fetches whole row groups, and holds its rows in memory.

**Test.** `test_a_read_by_key_is_a_filter_of_the_table`.
