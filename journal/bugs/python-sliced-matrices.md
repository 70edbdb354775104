# Python stored and returned other rows' matrices

**Found** by a model, in a test of the real programs. An append of several cells stored other rows' values, and bytes of the heap, in a list of fixed size inside another. Filtered reads of a row group of over 131,072 rows did the same.

**Cause.** pyarrow 25's `take` and `filter` misapply the offset of such an array. The package sliced its cells, and a scan slices a row group into batches.

**Fix.** `_kernels.py` alone takes and filters nested rows, and first copies matrices to offset 0. A scan of a table that has one keeps each row group whole. We ran every nesting of up to three levels through `take`, a scan, the writer and `_converting.py`, on slices. Only this fault and [that of nested nulls](python-nested-nulls-miscast.md) showed.

*An attempt failed.* With a footer that showed plain lists, pyarrow's cast back to fixed ones also gave wrong values for a slice.

**Cost.** A copy of those columns in an append. A `scanner()` of such a table gives batches of a row group, whatever its `batch_size`.

**Test.** `test_an_append_stores_each_rows_own_matrix` and `test_a_filter_gives_each_row_its_own_matrix`.
