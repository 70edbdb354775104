# Python's count of a newest-wins table was too high (partly open)

**Found** by a model, while it measured another fix on the real programs. `count_rows()` gave 40 for 30 rows, where a file had several row groups and a row of one was overwritten. The rows themselves, and DuckDB's count, were right.

**Cause.** If a filter names no column, pyarrow counts a fragment by its file's total, though it may have only some of the row groups.

**Fix.** A dataset that has such a fragment counts by a scan of no columns.

**Cost.** Such a count opens each file.

**Test.** `test_a_count_leaves_out_the_row_groups_that_were_overwritten`.

**What did not work.** A filter that names a column and keeps every row covered scanners too, but failed every scan if that column was a UUID or JSON, whose bounds pyarrow cannot compare.

**Still open.** A union, a scanner or a fragment is pyarrow's own class, and counts as before (`test_a_union_or_a_scanner_counts_no_overwritten_rows`). A footer of its own for each such fragment should mend that, and has not been tried.
