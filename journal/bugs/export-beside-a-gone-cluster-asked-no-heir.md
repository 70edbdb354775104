# An export with `--cluster-gone` did not wait for the restored cluster

**Found** by a model, reading the code, and shown in a test of the chores.

**How it showed.** After a restore, a backup of the old cluster was exported, and the store was rolled back to just before that. The restored cluster noticed nothing, and deleted the manifest's files once the old backups were cleared away.

**Cause.** The export waited only for the backup's cluster and its forebears.

**Fix.** With the flag it waits for a stamp of each related cluster, side by side, and then looks for its mark.

**Cost.** Up to 4 s, or 9 s if any relative is silent.

**A gap.** This fix [took a relative's silence for consent](export-beside-a-gone-cluster-ignored-silence.md).

**Test.** `TestARestoredClusterNoticesARollbackThatTakesAnExportOfItsGoneParentsBackup`.
