# A key with nanoseconds selected another row

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A timestamp read from the table found the row before it. 1.5 found the integer 1.

**Cause.** pyarrow takes pandas' times for microseconds, and cuts values to a column's type.

**Fix.** A key is converted in its own unit and back, and is refused if it changed.

**Cost.** None.

**Test.** `test_a_read_by_key_is_a_filter_of_the_table`, `test_a_key_is_never_cut`.
