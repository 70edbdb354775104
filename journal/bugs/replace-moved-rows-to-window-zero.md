# `tamp put --replace` moved rows that named no cell to window 0

**Found** by a model, typing the manual's pipe with a filter that printed only keys and values. The cell that was read was erased, and its rows overwrote those of window 0, with status 0.

**Cause.** Rows that name no window or partition get the default, whatever the guard read. [Python had the same mistake](python-replace-of-an-empty-cell.md).

**Fix.** Such rows, and Parquet files without the flags, are refused if the scan read another cell. The message names the flag. What a scan prints of several cells still goes back as it is. At first it did not if the other cells had only deletes, so the guard now says when no printed row named a cell.

**Test.** `TestScripts/replace-cells`.
