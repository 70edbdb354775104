# Python's count of a newest-wins table was too high

**Found** by a model, while it measured another fix on the real programs. `count_rows()` gave 40 for 30 rows, where a file had several row groups and a row of one was overwritten. The rows themselves, and DuckDB's count, were right.

**Cause.** If a filter names no column, pyarrow counts a fragment by its file's total, though it may have only some of the row groups.

**Fix.** Such a fragment gets a footer of its own, with its own total.

**Cost.** One more footer for each file that has lost a row group, or one more temporary copy if the file is read from one.

**Tests.** `test_a_count_leaves_out_the_row_groups_that_were_overwritten`, `test_a_union_or_a_scanner_counts_no_overwritten_rows`.

**What did not work.** A filter that names a column and keeps every row covered scanners too, but failed every scan if that column was a UUID or JSON, whose bounds pyarrow cannot compare.
Counting by a scan of no columns mended the dataset, but not a union, a scanner or a fragment, which are pyarrow's own classes.
