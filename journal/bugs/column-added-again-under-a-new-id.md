# A column that its writer had dropped and added again showed its old values

**Found** by a model, by running an earlier release's cases.

**Cause.** Writers replaced a file's field ids by the table's, and matched by name.

**Fix.** A table notes the first 1,000 ids that writers chose. Rows are refused if their sort columns have those ids, and a field has a higher id than was noted while no other has the old one.
Refusing every other id would turn away writers that number by position. For the same reason a renamed column is still a new one, which mixes no values.

**Cost.** The format options of such a table are longer.

**The fourth release's tables.** It stored the same spec for rows with the ids 1 and 2 as for rows with none, so nothing says whether the ids 1 and 3 mean a new column. Tamp now refuses them there, and in a table with too many ids to note.
A schema says whether its ids have been noted all along. The cost is that a sound writer with such ids must leave them out. `TestAColumnThatTheFourthReleaseDeclaredIsNotAddedAgain`.

A model then found that the fourth release's `put` declared unnoted ids on a new cluster too. So did an import, and a new field of a struct (`TestAFieldIsNotAddedAgainHoweverItsFirstIDCame`).

**Test.** `test_a_column_that_was_added_again_is_refused`.
