# A table's restore advised deleting later rows

**Found by** a model. A bad backfill was deleted and loaded again, and a backup fell while the deletion was open. `tamp table restore` said to repeat that deletion, which took the corrected rows too. Not repeating it left the bad ones.

**Cause.** The restore copied the runs on both sides of the deletion, and forgot where it lay.

| Option | Verdict |
| --- | --- |
| The command sends the deletion's condition to the cluster | Written, and dropped. Leaders and workers trust a condition, so a malformed one from a client could have crashed them. |
| The command rewrites the covered files itself | Not built. It can copy any format, but merge only some. |
| The command names the backup, and the node reads the deletion there | Chosen |

**Fix.** From level 6, [the restore](../../tableops/restoredeletions.go) copies the runs that the deletion covers, asks for it, and then copies the rest. The deletion stays paused in the copy, as in a clone, since the restore may have been meant to undo it.

**Left.** An export of such a backup, and a restore below level 6, still cannot keep the deletion. They now say not to repeat it, and to choose a later state. A restore that was begun below level 6 from such a backup must be cancelled, and begun again.

**Test.** `TestARestoreKeepsAnOpenDeletionBetweenTheRowsBeforeItAndAfterIt`.
