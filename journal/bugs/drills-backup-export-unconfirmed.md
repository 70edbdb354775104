# The export of a drill's own backup waited only for the drill

**Found** by a model, on real processes, with the real cluster stopped. The export succeeded, the store was rolled back, and the real cluster then deleted the manifest's files.

**Cause.** `export --backup` waited for a stamp of the cluster that made the backup. The files are also its parent's, [as with a table's export](drills-export-unconfirmed.md).

**Fix.** It waits for each cluster that the backup's was restored from, while the source backup exists. With `--cluster-gone`, each of several gets 9 s, since the one that is gone may be any.

**Test.** `TestTheExportOfADrillsBackupNeedsItsParentToo`.

**Cost.** After a real restore, it needs the flag until the old cluster's backups are deleted.
