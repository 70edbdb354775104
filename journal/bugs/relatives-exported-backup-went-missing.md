# A relative's exported backup held nothing once it went missing

**Found** by a model, testing real programs.

**How it showed.** A restored cluster deleted the files of the old cluster's exported backup, which was later than its source, once that backup had left the store.

**Cause.** The catalog has no hold for it, and the collector went by the present listing.

**Fix.** Shard 0 notes each such backup beside its stamps. If one goes with no record, it is listed as missing, and every file that the two clusters may share is held until it is put back or deleted.

**Cost.** One more listing for each tidying and each look at the backups. The export itself [now leaves the note](export-known-only-in-its-backup.md).

**Test.** `TestARelativesExportedBackupHoldsItsFilesWhileItIsMissing`.
