# A sound GeoParquet file was quarantined beside a column of type NULL

**Found by** a model that merged pairs of real writers' files on real processes.

**Cause.** The input with no type counted as one that disagreed about the geometry, so the merge dropped its description, and then refused its own output.

**Fix.** Such an input has no say in it.

**Test.** `test_a_geometry_merges_with_a_column_that_has_only_nulls`.
