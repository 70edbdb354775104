# The last step of a restore advised deleting an exported backup

**Found** by a model, following the manual on real processes.

**How it showed.** `tamp backup delete CLUSTER` was refused, with the advice to add `--exported` once that cluster could never run again. The restored cluster then deleted the manifest's files.

**Fix.** The command deletes the other backups and keeps the exported ones, and the advice is to keep one until nothing reads its files.
Likewise `--restored`, which clearing away a drill needs, also allowed deleting a backup that a table was being restored from. That now takes `--copying`.

**Tests.** `TestClearingAClustersBackupsKeepsAnExportedOne`, `TestClearingAwayADrillSparesABackupThatATableIsRestoredFrom`.
