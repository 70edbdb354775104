# A drill's export waited for a cluster that was long gone

**Found** by a model, in a test of real processes.

**How it showed.** A cluster was restored from an exported backup, and the old cluster's backups were deleted with `--restored`. A drill of the restored cluster was then refused every export without `--cluster-gone`.

**Cause.** Since an earlier fix, an export waits for every forebear that the backups' marks name. The exported backup is kept, and so was its mark.

**Fix.** `tamp backup delete CLUSTER --restored` leaves a note for each cluster that was restored from a backup that it keeps. The search for forebears stops there.

**Cost.** One listing for each forebear.

**A wrong guess.** Removing the mark would not do, since the restored cluster puts it back.

**Test.** `TestAKeptExportDoesNotKeepItsDeadClusterAForebear`.
