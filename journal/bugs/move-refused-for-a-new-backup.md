# A move was refused for a backup that was made meanwhile

**Found** by a model, in fault tests that move the store.

**How it showed.** A move to another address of the same store was refused: it "lacks the newest backup".

**Cause.** The new store was listed first, and the newest backup was read after the files were checked.

**Fix.** What the cluster has is read first. A backup that has been deleted since is no lack.

**Cost.** None.

**Test.** `TestAMoveIsNotRefusedForBackupsThatComeAndGoMeanwhile`.
