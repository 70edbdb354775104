# A deleted export came back as missing

**Found** by a model, in a test of real processes.

**How it showed.** An exported backup was deleted after over 256 later ones had expired. A related cluster warned that it was missing. Nothing was lost.

**Cause.** Records of deletions were pruned by the backup's age, so this one went before the relative saw it.

**Fix.** The record of a backup that was exported, restored from or missing has a second line, which a listing shows by its size. Those are counted apart from the others. The deletion also removes every cluster's note of the backup.

**Cost.** Up to 256 small objects more.

**Test.** `TestTheRecordOfAnOldBackupsDeletionStaysForRelativesToSee`.
