# A restored cluster could not part from one whose backups were all exported

**Found** by a model, in a test of real processes.

**How it showed.** `tamp backup delete CLUSTER --restored --yes` was refused, and advised giving up the export. A drill's export then waited for the dead cluster. So did the restored cluster's own, even where that command had succeeded.

**Cause.** The command left [its note](drill-waited-for-a-dead-grandparent.md) only if it had a backup to delete. A table's export did not read its own cluster's note.

**Fix.** The command succeeds if it keeps a backup that a cluster was restored from, and the export reads the note.

**Cost.** One listing for each such export.

**Test.** `TestARestoredClusterPartsFromOneWhoseOnlyBackupIsExported`.
