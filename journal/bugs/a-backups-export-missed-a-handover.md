# A backup's export missed a handover

**Found by** a model that tested the unchanged programs.

**How it showed.** Objects were imported, backed up, taken back, imported again and exported. The backup could still be exported, and its importer lost them to the table's.

**Cause.** The check went by table ids, and the backup had those paths under another.

**Fix.** While any table is handed over, a backup's table with imported files is exported only if it is still live, with no recovery since. Only then are its paths surely still its own.
Paths are not compared, since a dropped table lists none.

**Cost.** Some harmless exports are refused. Each export of a backup lists the tables twice more.

**Test.** `TestABackupIsNotExportedOnceAnotherTableHasHandedItsFilesOver`.
