# A manifest that overlapped an interrupted import ended it

**Found by** a model that tried to break [the names of imports](two-imports-shared-one-guard.md) on real processes.

**How it showed.** An import of 30 days was killed, and a manifest of only the day that was under way was imported. Readers saw three days as all of the table, and after one write the rest could never be imported.

**Cause.** A manifest could take an import over if it named the last run that had come. That says nothing of the runs that were yet to come.

**Fix.** An import's name holds the number of its manifest's runs, and a hash of their paths and of its sequences. Another manifest takes it over only if it begins with those. A folder that follows a folder and has no fewer files need not. Exports were spared too, which [was wrong](an-older-export-ended-an-import.md).

**Cost.** A manifest that has lost or gained a line in its middle no longer finishes an interrupted import, and none finishes a program's. Undo the import or give it up first.

**Rejected.** Asking that the manifest name every run that has come. A manifest of the first three days does.

**Tests.** `TestAManifestThatOverlapsAnInterruptedOneDoesNotEndIt` and `TestOnlyAllOfAFolderOrAnExportTakesOverAnImportOfOtherFiles`.

**Still open at level 1,** whose log has no name. Take a table that imported manifest A and was interrupted in B, and one that was interrupted in a manifest of A, B and C. Their states can be the same.
B must finish the first and must not end the second, so no rule on that state is right: `TestKnownBugAtLevel1AnOverlappingManifestEndsAnImport`.
