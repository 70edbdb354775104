# All that showed an export lay in the backup's own folder

**Found** by models, reading the [fix for relatives' backups](relatives-exported-backup-went-missing.md), and shown in tests of the chores.

**How it showed.** A manifest's files were deleted when its backup:

- went from the store within 30 s of the export, beside a restored cluster;
- went while its cluster was down, before a restore;
- lost only the mark `exported`, and was past the count;
- had failed once it was on offer, and then went;
- went after an override of another shard than 0 had forgotten it.

A move also left the notes of exported backups in the old store.

**Cause.** A cluster noted only its relatives' exported backups, and only when it next saw their marks.

**Fix.** The export writes the note itself, for the backup's cluster and for each that may be related, running or not. A restore inherits its parent's notes, and a move carries them. A noted backup gets its mark back, and is missing if it goes, whatever its hold says.
A cluster still notes what an earlier release's command has marked, within 30 s. It drops a stranger's note, and `tamp backup delete` removes everyone's.

**Cost.** An export writes one empty object for each such cluster. An export and a deletion each list the clusters under the root.

**Tests.** `TestARelativesBackupThatGoesJustAfterItsExportHoldsItsFiles`, `TestARestoreKeepsTheFilesOfAnExportedBackupThatWentWithItsCluster`, `TestAnExportedBackupThatLosesItsMarkDoesNotExpire`, `TestAnExportedBackupThatFailedOnOfferHoldsItsFilesWhileItIsMissing`, `TestAShardThatForgotAnExportedBackupHoldsItsFilesWhileItIsMissing`, `TestAMoveCarriesTheNoteOfAnExportedBackupThatIsMissing`.

**Rejected.** One note for all clusters: a drill that accepts its store would give it up for the original too.
