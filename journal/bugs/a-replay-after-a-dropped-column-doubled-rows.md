# A replay after a dropped column was told to take a new sequence

**Found** by a model, in a test of the real programs.

**How it showed.** Both writers refused the replay for its dropped column. Without that column, `tamp put` was told that it was no replay, and the advised next sequence doubled the rows.

**Cause.** The writers judged the schema before the sequence, and the catalog took another digest for proof of other rows.

**Fix.** A writer whose rows do not fit asks for the sequence, and says that it is used if so. From level 4, in a table that has dropped columns, another digest gives *sequence used* too.

**Cost.** In such a table, two writers that share a name hear *sequence used* in place of *invalid*, unless their counts or cells differ.

**Test.** `TestAReplayThatLacksADroppedColumnIsNotToldToTakeANewSequence`, `test_a_replay_after_a_column_was_dropped_is_told_that_its_sequence_is_used`.
