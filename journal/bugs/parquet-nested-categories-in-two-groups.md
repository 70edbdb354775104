# A merge left nested categories in two row groups

**Found** by a model, in a test of the real programs. `ParquetFile.read()` failed on the output, and had read the inputs.

**Cause.** pyarrow reads categories inside a struct or list from only one row group at a time. Such files end with each group, but a group could end among equal keys, where a file cannot.

**Fix.** Such a group goes on to the end of its key.

**Cost.** A job of over a million rows with such a column reserves 32 bytes for each further row, up to a quarter of the worker's spare memory.
A key with more rows than that, or with over 1.5 GiB of text in a column, still takes several groups, which `read_table` and `dataset()` read.

**Test.** `test_nested_categories_of_one_large_key_are_read_at_once`.

**Not chosen.** Declaring the column as plain text in that one file would give polars two types in one table.
