# A salvage shut out a lost import

**Found by** a model that tested the unchanged programs.

**How it showed.** A takeover left out an import and a later put. After the salvage the table had been written to, and refused the import for good.

**Cause.** A remembered ingest did not say what its table had imported.

**Fix.** From level 4 it does, and the salvage stops while the table has imported less and can still import.

**Cost.** One more step for the operator. A live writer has [its own entry](a-writer-shut-out-a-lost-import.md).

**Test.** `TestASalvageWaitsForTheImportThatItsWritesFollowed`.
