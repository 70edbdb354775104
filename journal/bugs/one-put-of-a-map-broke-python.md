# One put of a map with optional keys broke every Python snapshot

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp put` took a file of an older Presto, whose map declares its keys as optional. Every snapshot then raised `TypeError`, and pyarrow could not open the merged file, which had the earlier rows too.

**Cause.** The rule that a nullable field loosens the table's was applied to keys, which Parquet and Arrow require.

**Fix.** A key is required in every schema that is described or loaded, so a table that was loosened is mended by its next merge. Converting a null key fails. An import refuses the file, since pyarrow cannot open it, and says that `tamp put` converts it. Decimals with more digits than their storage, and keys with no type, are refused too.

**Cost.** None.

**Test.** `test_a_map_whose_keys_are_declared_optional_is_converted_or_refused` and `TestAMergeMendsATableWhoseMapHasOptionalKeys`.
