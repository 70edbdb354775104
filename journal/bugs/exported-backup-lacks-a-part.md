# A relative's exported backup held nothing once it lacked a part

**Found** by a model, reading the code, and then shown in a test on virtual time, in which the manifest's files were deleted.

**Cause.** The collector's guard skipped every backup that could not be restored. A manifest needs only the files.

**Fix.** A claimed backup counts until it is deleted. A shard whose own part is the one that is lost cannot know the files, so it deletes nothing and names the backup.

**Test.** `TestARelativesExportedBackupHoldsItsFilesThoughItLacksAPart`.
