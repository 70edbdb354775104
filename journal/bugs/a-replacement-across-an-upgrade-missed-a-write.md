# A replacement across the end of an upgrade missed a write

**Found by** a model that tried to break [the guard of emptied cells](an-emptied-cell-loses-its-guard.md) on real processes.

**How it showed.** At level 1 an empty cell was read, got a delete, and was merged to nothing. After `tamp upgrade finish` the replacement committed, and so undid the delete.

**Cause.** Level 1 notes no emptied cells, and level 2 took that to mean that there were none.

**Fix.** Each table keeps its version at the rise. A replacement that was read at an earlier one is a conflict.

**Rejected.** Counting that version as a forgotten write: a client of the earlier release gives no version, and could then never replace an older cell. For such a client, writes at level 1 are guarded only as they were then: `TestKnownBugAReplacementWithNoVersionMissesAWriteAtLevel1`.

**Cost.** A replacement that is under way at the finish may have to read again.

**Test.** `TestScripts/level1-emptied`.
