# A restore misses a deletion of level 3

**Found by** a model that tested the unchanged programs.

**How it showed.** At level 3, a dropped table was restored under another name, and rows were deleted from the copy. After the upgrade, a second restore brought them back unasked.

**Cause.** A copy from before level 4 is listed only at its next deletion or drop.

**Fix.** None yet. The rise to level 4 would have to visit every table and list the copies.

**Test.** `TestKnownBugARestoreMissesADeletionMadeInACopyAtLevel3`.
