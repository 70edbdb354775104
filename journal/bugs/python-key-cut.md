# A key with nanoseconds selected another row

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A timestamp read from the table found the row before it. 1.5 found the integer 1.

**Cause.** pyarrow takes pandas' times for microseconds, and cuts values to a column's type.

**Fix.** A key is converted in its own unit and back, and is refused if it changed.

**Cost.** None.

**Test.** `test_a_read_by_key_is_a_filter_of_the_table`, `test_a_key_is_never_cut`.

**A second try.** A model then found that `min_key=0.7` was rounded to a float32, and gave a row below it. That is refused too (`test_a_key_is_not_rounded_to_a_narrower_float`).
