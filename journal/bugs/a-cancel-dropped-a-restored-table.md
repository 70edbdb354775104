# A cancel dropped a table whose restore had ended

**Found by** a model that tested the unchanged programs.

**How it showed.** The store was slow, and `table restore --cancel` ran beside the restore. The restore, a put and the cancel all exited with 0, and the table was gone. A model that read the code found two relatives: the end of a slow restore freed the backup of a later one to the same name, and its last alteration could be answered by a successor.

**Cause.** Each acted on a name, or on a spec that it had read long before.

**Fix.** The drop carries its condition, which the catalog checks as it applies it. Until level 4 is in force, the cancel first raises the table's revision, which a running restore needs in order to end. An alteration with another table's id is a conflict. The backup has [its own entry](a-stalled-restore-freed-a-backup.md).

**Cost.** A few more calls for each restore.

**Test.** `TestASlowCancelLeavesATableWhoseRestoreHasEnded`, `TestTheEndOfASlowRestoreLeavesTheBackupOfALaterOneKept`, `TestAnAlterationOfADroppedTableIsNotAnsweredByItsSuccessor`.
