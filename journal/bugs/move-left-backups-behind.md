# A move of the store was accepted without the backups' files

**Found** by a model, moving real processes to an incomplete copy of a bucket.

**How it showed.** The copy lacked a dropped table's files, so the newest backup could not be restored once the old store was retired.

**Cause.** The move looked only for live files, and for the newest backup's own objects.

**Fix.** It also looks for every backup that the old store offers, with its marks, and for the files of the newest and of the claimed ones.

**Cost.** The node loads those backups, a shard at a time, before it stops commits for the last look.

**Test.** `TestAMoveIsRefusedIfABackupOrItsFilesAreLeftBehind`.
