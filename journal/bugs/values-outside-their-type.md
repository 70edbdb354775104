# Writers took text that was not UTF-8, and decimals of too many digits

**Found** by a model, in tests of the real programs. After a merge, one Latin-1 value kept DuckDB and polars from 1,000 sound rows. Python's filters missed such decimals.

**Cause.** Nothing compared a value with its type.

**Fix.** Both writers refuse them, and `tamp verify --contents` names a file that has one. An import still takes such a file, so that every export can be imported.

**Cost.** `tamp put` and `parquet.Upload` decode text and decimals once more.

**Test.** `test_values_that_would_change_are_refused` and `test_a_put_refuses_values_that_their_type_does_not_allow`.

**Still open.** A file that was imported, or stored earlier, is merged with sound ones (`TestKnownBugStoredTextThatIsNotUTF8IsMergedWithSoundRows`).
Setting aside such a file, if it has no seal, worked, and was undone. It missed sealed files, cost every other a second decoding, and would stop cells that merge today, as it did in `TestAMergeIsAStableSortThatHonoursCuts`.
