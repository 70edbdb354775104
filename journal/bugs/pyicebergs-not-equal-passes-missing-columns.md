# pyiceberg's `!=` passes files that lack the column (open)

**Found** by a model, in a test of engines.

**Cause.** For a missing column pyiceberg asks Python whether `None != 7`. For a stored null it asks Arrow. It does so on any Iceberg table.

**Tried.** Metadata that would make it skip such a file. It ignores counts of nulls for `!=`. It also keeps a file whose partition on that column is null, by the identity, void, bucket and truncate transforms.

**Why it is open.** Only a rewrite of every file at each new column is left. Until that ended, the catalog would have to refuse pyiceberg and polars the table, or hide the column that they had just added. That was not built.

**Test.** `test_known_bug_pyicebergs_not_equal_passes_a_file_that_lacks_the_column` shows it.
