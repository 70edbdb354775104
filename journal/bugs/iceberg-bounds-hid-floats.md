# A file's bounds hid floats of 32 bits from pyiceberg

**Found** by a model, in a test of the real programs. `v >= 0.7` missed the row that held 0.7, until a merge.

**Cause.** pyiceberg rounds the literal to 32 bits for rows, and compares bounds with the unrounded one.

**Fix.** A manifest's bounds of such a column lie one value further out, so they take in every literal that rounds to a value of the file.

**Cost.** A filter reads a file that it misses by one value.

**Still open.** pyiceberg makes a constant of a comparison with an infinity when it binds the filter, so nothing that a catalog says can reach it: `test_known_bug_pyiceberg_finds_no_infinity_of_32_bits`.

**Test.** `test_bounds_hide_no_float_that_a_literal_rounds_to`.
