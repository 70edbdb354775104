# A struct's new field broke the lists of nulls beside it

**Found** by a model, in a test of the real programs. `dataset()` dropped items or aborted, and `polars()` and `pandas()` raised.

**Cause.** Where a cast leaves a nested part's type as it is, pyarrow gives an array of the type null inside it a wrong length.

**Fix.** Nested casts go through `_converting.cast`. A file that a scan would miscast is read from a converted copy.

*Not kept.* A footer that shows each such leaf as an extension needs no copy, but pyarrow cannot cast that to a UUID or JSON.

**Cost.** Such a file is copied to `TMPDIR` when a dataset opens it, until a merge rewrites it.

**Test.** `test_a_new_field_leaves_the_lists_of_nulls_beside_it` and `test_views_beside_lists_of_nulls_are_appended`.
