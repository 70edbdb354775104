# A restore misses a deletion of level 3

**Found by** a model that tested the unchanged programs.

**How it showed.** At level 3, a dropped table was restored under another name, and rows were deleted from the copy. After the upgrade, a second restore brought them back unasked.

**Cause.** A copy from before level 4 is listed only at its next deletion or drop.

**Fix.** A state that rises to level 4, by an upgrade or a takeover, lists the copies that it has.

**Cost.** That entry searches each idle table's packed header once. A copy that was dropped at level 3 has forgotten its source, so nothing can list it.

**Test.** `TestARestoreHearsOfADeletionMadeInACopyAtLevel3`.
