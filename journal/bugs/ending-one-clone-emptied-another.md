# Ending one clone emptied another

**Found by** a model, on the real programs. Two clones shared a backup. The command that `tamp clone` printed for the second let the parent delete the first one's files.

**Cause.** `--cloned` named no clone, and deleted the backup for all.

**Fix.** `--clone ID` ends one clone's hold, and the backup goes with the last.

**Cost.** `--cloned` is refused if there are several.

**Test.** `TestEndingOneCloneKeepsTheBackupForAnother`.
