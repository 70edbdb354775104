# A restore deleted the files of a later backup that was listed as missing

**Found** by a model, testing real programs.

**How it showed.** The newest backup was missing, so the one before was restored. Step 7 said that the missing one's files were kept, and they were deleted.

**Cause.** The source has no hold for a later backup, and the note `missing` held nothing by itself.

**Fix.** A restore [inherits the notes of exports](export-known-only-in-its-backup.md). And any related cluster's note `missing` holds every file that the two may share, since that backup's marks went with it.

**Cost.** A cleared drill's backup that is listed as missing holds those files until it is deleted.

**Test.** `TestARestoreKeepsTheFilesOfALaterBackupThatIsListedAsMissing`.
