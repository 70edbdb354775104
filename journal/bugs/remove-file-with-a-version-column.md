# `remove-file` brought back a superseded value without `--force`

**Found** by a model, in a test of the real programs. The table had a version column, and a later file held a lower version.

**Cause.** Only earlier runs were searched for overlaps.

**Fix.** From level 2, every other run of the cell is, in such a table.

**Test.** `TestRemovingAFileOfATableWithAVersionColumnMindsLaterFiles`.
