# A column that its writer had dropped and added again showed its old values

**Found** by a model, by running an earlier release's cases.

**Cause.** Writers replaced a file's field ids by the table's, and matched by name.

**Fix.** A table notes the first 1,000 ids that writers chose. Rows are refused if their sort columns have those ids, and a field has a higher id than was noted while no other has the old one.
Refusing every other id would turn away writers that number by position. For the same reason a renamed column is still a new one, which mixes no values.

**Cost.** The format options of such a table are longer.

**No fix is possible for the fourth release's columns.** It stored the same spec and the same files for rows with the ids 1 and 2 as for rows with none. Rows with the ids 1 and 3 must be refused in the first table, and taken in the second,
where columns are promised to match by name. `TestKnownBugAColumnThatTheFourthReleaseDeclaredMayBeAddedAgain`.

**Test.** `test_a_column_that_was_added_again_is_refused`.
