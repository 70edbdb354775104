# A missing backup held its files, and could be neither listed nor deleted

**Found** by a model, in a test of the real programs. The fix for absent backups caused it.

**How it showed.** The second release's `tamp backup delete` writes no record, so the upgraded cluster kept the files. The new command said that the id named no backup. A lifecycle rule does the same to every backup that it removes.

**Cause.** Only the catalog knew of the backup, and the commands read only the store.

**Fix.** Shard 0 leaves the object `missing` in its folder. `tamp backup list` shows it, and `tamp backup delete ID --yes` frees its files. Deleting all of a cluster's backups spares it.

**What is left.** It does not expire by itself: the mark of an export would have gone with it, and nothing else records one. `TestABackupThatALifecycleRuleRemovesExpires` shows that.

**Tests.** `TestAMissingBackupIsListedAndCanBeDeleted`, `TestAMissingBackupIsDeletedOnlyByItsIDAndWithConsent`.
