# Writers took text that was not UTF-8, and decimals of too many digits

**Found** by a model, in tests of the real programs. After a merge, one Latin-1 value kept DuckDB and polars from 1,000 sound rows. Python's filters missed such decimals.

**Cause.** Nothing compared a value with its type.

**Fix.** Both writers refuse them, and `tamp verify --contents` names a file that has one. An import still takes such a file, so that every export can be imported.

**Cost.** `tamp put` and `parquet.Upload` decode text and decimals once more.

**Test.** `test_values_that_would_change_are_refused` and `test_a_put_refuses_values_that_their_type_does_not_allow`.

**Stored files.** One that was imported, or stored earlier, was still merged with sound ones. A first try decoded every file with no seal twice, missed sealed ones, and stopped cells in which all files are alike.
Now a merge checks the text as it writes it, once for each page or entry of a dictionary. Only if that fails does it read its inputs again, and it sets one aside only if some are sound (`TestStoredTextThatIsNotUTF8IsNotMergedWithSoundRows`).

**Deletions.** A model then found that a deletion in such a newest-wins cell never ended, since it must merge all the runs. For one release it went on, and mixed them.
Now it is held to the same check, but only for the files of which it keeps a row. So a deletion of the faulty rows, or of the sound ones, goes through. Any other waits until the faulty rows are deleted too (`TestADeletionDoesNotMergeTextThatIsNotUTF8WithSoundRows`).
Cutting the output around each faulty row would let it go on, but could make a file for every row, and was not built.
