# An upload hid the columns of imported files

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** After an import that declared no columns, one Go upload left Python with only its own, and a `replace` erased the others.

**Cause.** `Upload` took its file's columns for the table's. `tamp put` read the stored files first.

**Fix.** Both share that step. Python fails at a file with a column that the table does not declare.

**Cost.** None.

**Test.** `TestAClusterMergesFilesAndTakesOnlyTheFirstTypeOfANewColumn`, `test_a_column_that_is_not_declared_is_not_passed_over`.
