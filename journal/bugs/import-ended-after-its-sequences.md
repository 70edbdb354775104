# Another manifest ended an import of which only the sequences had come

**Found** by a model, by killing the import of 300 tables. A table was then listed without the first manifest's rows, and a replay of them heard that their sequence was used.

**Cause.** [The check](another-import-ended-an-interrupted-one.md) went by the last imported run, and passed if there was none.

**Fix.** It then demands that the manifest has the table's sequences.

**Test.** `TestAnotherManifestEndsNoImportOfWhichOnlyTheSequencesCame`.

The earlier manifest of a table that has runs still passed, until [each import got a name](two-imports-shared-one-guard.md).
