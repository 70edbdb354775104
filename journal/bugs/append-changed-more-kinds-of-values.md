# append changed more kinds of values

**Found by** a model. A pandas Series of dtype `S` was cut at a zero byte. A float or NumPy integer among times became a time. A list of `timedelta64(1, "10s")` became 1 s. DuckDB's BIGNUM was stored as its internal bytes.

**Cause.** The checks in `_sources.py` knew only NumPy's arrays, Python's integers and some of DuckDB's types.

**Fix.** The series is kept whole, and the rest are refused. The checks still list known conversions, so others may remain.

**A second try.** A model then found such bytes still cut in a whole frame, and in a column's `array`. Both are kept now. Of 23 other ways to hold NumPy's bytes, text and times, none changed a value.

**A third try.** A model found four more, which are now refused: a text in place of a column gave each row one letter, a `float16` among integers was cut, a masked array in a cell lost its mask, and a value under a key of bytes became null.
Columns of Python's objects, other than text, now take one more pass.
That fix missed arrays of `float16`, a `longdouble`, and records whose keys are all bytes. It also refused a column that cannot be iterated (`test_a_column_need_only_export_itself_to_arrow`). A model found those too.

**Test.** Several in `python/tests/test_sources.py`, and `test_values_that_would_change_are_refused`.
