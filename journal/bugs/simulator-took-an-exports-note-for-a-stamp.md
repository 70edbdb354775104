# The simulator took an export's note for a stamp

**Found** by a model, in one of 8,000 fresh simulator seeds (930005763 at 6f6323a), which seemed to delete a file of an exported backup.

**Cause.** A rollback took the mark of an export that had not succeeded, and no stamp, so the backup rightly expired and the export failed. The simulator allows just that. But exports had begun to leave a note among the stamps, and it counted the note's loss as a sign that the cluster could have seen.

**Fix.** It leaves that note out, and so excuses what it did before. An export that has succeeded is still never excused.

**Test.** That seed, on that commit, passes with the change. It has no scenario, since the fault was the simulator's own.
