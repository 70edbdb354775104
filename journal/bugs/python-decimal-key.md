# A decimal key found no rows

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** With DuckDB's files, `key=` and `max_key=` gave nothing.

**Cause.** Python always made the key of a decimal in bytes. These files store integers, whose keys are shorter.

**Fix.** The key follows the declared type.

**Cost.** None.

**Test.** `test_a_read_by_key_is_a_filter_of_the_table`, for 28 types of sort column.
