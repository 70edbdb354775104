# A column that its writer had dropped and added again showed its old values

**Found** by a model, by running an earlier release's cases.

**Cause.** Writers replaced a file's field ids by the table's, and matched by name.

**Fix.** A table notes the first 1,000 ids that writers chose. Rows are refused if their sort columns have those ids, and a field has a higher id than was noted while no other has the old one.
Refusing every other id would turn away writers that number by position. For the same reason a renamed column is still a new one, which mixes no values.

**Cost.** The format options of such a table are longer. Columns that the last release declared have no noted ids.

**Test.** `test_a_column_that_was_added_again_is_refused`.
