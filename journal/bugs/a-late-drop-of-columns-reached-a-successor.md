# A late `drop_columns` erased a successor's column

**Found** by a model, in a test of the real programs.

**How it showed.** The first try of a call that had long returned arrived after the table was made again. The new table lost the column for good.

**Cause.** `DeclareSchema` takes the table's id, but Python's `drop_columns` and `choose_bounds`, `tamp table bounds` and `parquet.Declare` left it out.

**Fix.** Both clients look the id up if their caller gives none, as they do for other changes.

**Cost.** One more read for each such call.

**Test.** `TestLateCopiesOfChangesLeaveASuccessorAlone`, `test_late_copies_of_every_request_leave_a_successor_alone`.
