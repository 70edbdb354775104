# One long name kept `tamp store` from starting again

**Found** by a model, in a test of the real programs. A put with a name of 256 bytes failed, and the store was then killed.

**Cause.** The put was journalled before its name was tried, and replay took "name too long" for a failure.

**Fix.** Such a key is refused before anything is written, and replay passes over the records that earlier releases left.

**Test.** `TestAJournalWithANameThatNoFileCanHaveIsReplayed`.
