# `borrowed` skipped an import's comparison

**Found by** a model that tested the unchanged programs.

**How it showed.** An import with no name and `"borrowed": false` hid the rows of an earlier one. So did one with an `incarnation`.

**Cause.** Either field passed for a sign of a newer `tamp import`, which compares runs itself. But that always gives a name.

**Fix.** The door compares every request that has neither a name nor `checked_runs`.

**Cost.** A program that hides rows on purpose must give one of them.

**Test.** `TestAnUnnamedImportIsComparedWhateverElseItGives`.
