# A second import was refused after a null partition

**Found by** a model that tested the unchanged programs.

**How it showed.** A null partition made a required column nullable. Every later import of the folder was refused: a file was already imported, with other details.

**Cause.** A repeat worked each copy out again from the table as it now was, and expected the same bytes. Any change in how copies are made would have had the same effect.

**Fix.** If the cluster knows the path with other details, the import finds the copy that was imported, and compares its rows with the original's. So a file that was really overwritten is now named as that.

**Cost.** Each such file and its copy are decoded whole.

**Test.** `test_a_column_that_has_become_nullable_stops_no_later_import`.
