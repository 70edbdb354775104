# A recovery did not pause deleting in dropped tables

**Found by** a model that tested the fifth release as a user.

**Problem.** A recovery says that deleting is paused, but a dropped table's files went after the delete delay. A restore to a backup drops each table that was made since, so their replaced files went too, though an operator may need them to undo it.
The cause was deliberate: a table is resumed by its name, and a dropped one has none.

**Options.** Resuming dropped tables along with the last live one fails in a cluster with no live table. One switch for each shard would need a new call, and could not follow `--prefix`.

**Fix.** From level 5 a recovery pauses them too. A listing can ask for them, and `AlterTable` resumes one by its name, id and revision. `tamp resume --all --deleting` does that, and status counts those that are left.

**Cost.** A program that resumes each table itself must also call `ResumeDropped`, or those files stay.

**Tests.** `TestARecoveryPausesDeletingInADroppedTable` and `TestResumingAllResumesDeletingInDroppedTables`.
