# Python believed a false count of nulls

**Found by** a model that tested the unchanged programs.

**How it showed.** polars 1.44 multiplies a chunk's count of nulls by its pages. Where that equalled the rows, `where=` and `duckdb()` found 0 of 17,857 rows of an imported file.

**Cause.** Python hid only the statistics on a list of types and writers that were known to be wrong.

**Fix.** It hides all the statistics of any file that Tamp did not write. That replaced the list, and the search for a NaN that bounds leave out. `tamp verify --contents` names a file whose count says that a chunk with values is all null.

**Cost.** A filter or a range of keys skips no row groups of an imported file until it is merged. Such a file was already read whole once, for its checksum.

**Test.** `test_no_statistics_of_another_writer_hide_a_row`.
