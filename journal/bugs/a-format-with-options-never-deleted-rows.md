# A format that needs its options never deleted rows

**Found** by a model, in a test of the real programs.

**How it showed.** Its worker merged, and a deletion stayed open for good.

**Cause.** To learn whether a format merges files by itself, the merger asked for a codec with no options, and took the error for yes.

**Fix.** It declares the capabilities, and fails a job that deletes or folds if the table's codec does merge by itself.

**Cost.** None.

**Test.** `TestAFormatThatNeedsItsOptionsDeletesRows`.
