# Python left out the rows after an empty page

**Found by** a model that tested the unchanged programs.

**How it showed.** An imported file's chunks began with a data page of no values, which is valid Parquet. Every Python reader gave none of its rows, and no error.

**Cause.** pyarrow 25 takes such a page for the chunk's end. It also stops once it has as many values as the footer says. Python compared only the footer's rows with the record.

**Fix.** Python counts the values in the page headers of another writer's file, as the bytes pass for their checksum. If pyarrow would stop short, it reads a local copy in which each empty page is called an index page, and whose footer has the true counts. `tamp verify --contents` names such a file.

**Cost.** Python parses each page header of such files once. One with no checksum anywhere is now read whole too.

**Test.** `test_no_rows_are_left_out_where_pyarrow_would_stop`.
