# An export from a backup succeeded although its cluster could not know of it

**Found** by a model, in a test of the real programs.

**How it showed.** Within a minute of a reboot, or with the cluster stopped, `tamp export --backup` succeeded. The store was then rolled back to just before it.
Status showed no trouble, the backup expired, and the manifest's files went.

**Cause.** The command dropped the result of its wait for a stamp. The wait was 9 s, and a cold start writes no stamp for 60 s.

**Fix.** `ConfirmExport` returns only an error, waits up to 100 s, and fails if no stamp comes. So the guarantees need no exception for a stopped cluster.
`--cluster-gone` skips the wait. It loses nothing if it is true: only a backup's own cluster expires it, and a restored one holds the files until an operator deletes the backup.

**Why it must refuse.** Take a cluster that is stopped, an export, and a rollback to before the export. The disks and the store are then byte for byte what they would be
with no export. The cluster must expire the backup in that case, so it does in both. No record in the store helps, since the rollback takes it too, and the command can write nowhere else.

**Cost.** An export with no cluster needs the flag, and a script that lacks it fails after 100 s. After a reboot an export takes up to a minute.

**The simulator** had come to excuse any unconfirmed export, even if the rollback hid a stamp. It now excuses a lost mark only if the export has not succeeded and no stamp was hidden.

**Tests.** `TestAnExportWaitsOutAColdStart`, `TestAnExportFailsIfItsClusterIsStopped`.

**Rejected.** Never expiring a backup that existed while the cluster was down: each restart would keep a day of files for good.
