# A deletion was "erased" across a copy that level 3 had forgotten

**Found by** a model that tested the unchanged programs.

**How it showed.** In the fourth release, a table was restored twice over, and both sources were dropped. After the upgrade, a deletion in the last copy was called erased while a backup of the first had the row.

**Cause.** A table that was dropped at level 3 forgot its source, and that passed for having none.

**Fix.** The rise to level 4 marks the copies and the dropped tables that there are. If a line of sources has such a mark, and ends in a dropped table, no deletion is erased until every backup from before its end has gone.

**Cost.** Such a deletion can wait for a backup that lacks its rows. The unknown table's files still have their delete delay after that backup, which is not counted.

**Test.** `TestALineOfSourcesShowsWhereLevel3MayHaveCutIt` has the marks. The wait was checked on the real programs.
