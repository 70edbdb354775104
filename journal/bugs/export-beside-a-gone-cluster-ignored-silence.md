# An export with `--cluster-gone` succeeded though the restored cluster was silent

**Found** by a model, in a test of real processes.

**How it showed.** The restored cluster moved its store during the export. The marks went only to the old store, the export succeeded, and its files were later deleted in the new one.
A restored cluster that was stopped likewise missed a rollback of the store to before the export.

**Cause.** The export waited for each relative's stamp, and went on whether or not one came.

**Fix.** The flag excuses one cluster: the backup's, or one that that came from. Any other that is silent fails the export, unless `--also-gone` names it.
A drill that was cleared away is known as a restore knows it: it began before a later backup, and no backup names it.

**Rejected.** Looking for the note that a move leaves in the old store. The node may die before it writes that, and a stopped cluster leaves none.

**Cost.** A flag, for when several related clusters are lost, or a drill was stopped and not cleared away. The export also fails in the minute after a relative's cold start, and often beside one of an earlier release, which stamps less often: repeat it.

**Test.** `TestAnExportBesideAGoneClusterFailsIfTheRestoredOneMovesItsStore`, `TestAnExportOfAGoneParentsBackupFailsWhileItsHeirIsStopped`, `TestAnExportOfAGoneClustersBackupNeedsNoDrillThatWasClearedAway`.
