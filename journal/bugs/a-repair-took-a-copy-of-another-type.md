# A repair took a copy of another type

**Found by** a model that tested the unchanged programs.

**How it showed.** `table replace-file` took a copy with `uint32` for `int32` as proven, and -1 then read as 4294967295. One with a column of only nulls made the table unreadable in Python. With `--yes` it took a row of another cell.

**Cause.** A digest sees neither signs nor null columns. The check of the footer found that the copy would widen the table, and threw that answer away. It was not given the cell.

**Fix.** A copy with other bytes must fit its cell, and the table's columns as they are. In a table whose files have several types, a digest no longer counts as proof.

**Cost.** Such a table needs `--yes` unless the copy is exact.

**Test.** `TestARepairTakesNoCopyThatWouldReadOtherwise`.
