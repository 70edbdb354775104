# pyiceberg's `!=` passed files that lack the column

**Found** by a model, in a test of engines. polars failed on a filter by a struct's field that a file lacked.

**Cause.** For a missing column pyiceberg asks Python whether `None != 7`. For a stored null it asks Arrow. It does so on any Iceberg table.

**Tried.** Metadata that would make it skip such a file. It ignores counts of nulls for `!=`. It also keeps a file whose partition on that column is null, by the identity, void, bucket and truncate transforms.

**Fix.** A load shows [a stand-in](../stand-ins.md) with every column in place of such a file.

**Cost.** Each catalog reads each file's footer once for each schema, and a load waits for its copies.

**In large tables** the fault stayed for one release more. There, [a file that gets no stand-in is now barred](../stand-ins.md#large-tables): `TestAThoroughLoadOfALargeTableShowsNoFileThatIsMisread`, `test_a_rewrite_ends_the_need_for_stand_ins`.

**Test.** `test_no_filter_passes_the_nulls_of_a_file_that_lacks_the_column`, `test_polars_filters_by_a_field_that_a_file_lacks`, `TestStandInsAreSharedUntilTheirEditionEnds`.
