# A replacement across the end of an upgrade missed a write

**Found by** a model that tried to break [the guard of emptied cells](an-emptied-cell-loses-its-guard.md) on real processes.

**How it showed.** At level 1 an empty cell was read, got a delete, and was merged to nothing. After `tamp upgrade finish` the replacement committed, and so undid the delete.

**Cause.** Level 1 notes no emptied cells, and level 2 took that to mean that there were none.

**Fix.** Each table keeps its version at the rise. A replacement that was read at an earlier one is a conflict. One that gives no version is invalid, unless a cell that it read was written at or after the rise.

A first fix let those without a version through, so as to break no older client. That left the loss open for them.

**Cost.** A replacement that is under way at the finish may have to read again. A client of the earlier release cannot replace cells from before it, and is told to upgrade.

**Tests.** `TestScripts/level1-emptied` and `TestAReplacementWithNoVersionUndoesNoWriteOfLevel1`.
