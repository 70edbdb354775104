# A late `drop_columns` erased a successor's column

**Found** by a model, in a test of the real programs.

**How it showed.** The first try of a call that had long returned arrived after the table was made again. The new table lost the column for good.

**Cause.** `DeclareSchema` takes the table's id, but Python's `drop_columns` and `choose_bounds`, `tamp table bounds` and `parquet.Declare` left it out.

**Fix.** Both clients look the id up if their caller gives none, as they do for other changes.

**Cost.** One more read for each such call.

**Test.** `TestLateCopiesOfChangesLeaveASuccessorAlone`, `test_late_copies_of_every_request_leave_a_successor_alone`.

**Earlier clients** still give no id. The door now refuses their drop if another table may have had the name: one that the shard remembers, or any that it has forgotten. Refusing every such drop would have stopped them in clusters where nothing can go wrong.
A search of the other requests found four changes of `AlterTable` that took no id and cannot be undone: joining, resuming deleting, and ending an export or a restore. They have the same rule, and the end of an export always needs the id, since a later export may have begun. No released client sends those without it.
The tests are `TestALateChangeWithNoIdLeavesASuccessorAlone` and `TestTheEndOfAnExportNeedsTheTablesId`.
