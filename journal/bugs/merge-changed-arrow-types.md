# A merge changed a column's Arrow type (partly open)

**Found by** a model that merged pairs of real writers' files on real processes.

**How it showed.** INT96 times in UTC lost their zone beside those with none. For polars, a date64 beside a date32 became a date, and DuckDB's JSON went from bytes to text. polars could not read a merge of two files whose 400 categories had 8-bit codes.

**Fix.** UTC counts as a zone, so such INT96 files are refused by `tamp put` and stay unmerged, as for any other.

**Cost.** A cell that already has both kinds no longer merges.

**Still open.** A column has one Arrow type, so one of two inputs' rows must change theirs, or the files stay unmerged for good. The values are the same. No fix was tried for the codes: wider ones would change the type in every table that has few enough categories, and polars cannot read those two inputs in one process either.

**Test.** `test_int96_times_in_utc_are_not_put_beside_those_with_no_zone`, `test_polars_reads_the_same_type_after_a_merge_with_another_that_is_stored_alike`, `test_polars_reads_a_merge_with_more_categories_than_its_codes_hold`.
