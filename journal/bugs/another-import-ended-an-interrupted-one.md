# Another import ended an interrupted one

**Found by** a model that tried to break [the guard of an unfinished import](readers-saw-part-of-an-import.md) on real processes.

**How it showed.** One day's import was killed, and the next day's manifest was imported into the same table. Readers then saw 2,000 of the first one's 30,000 files as all of them, and after one write the rest could never be imported.

**Cause.** The end of any import lifts the guard, and `tamp import` did not check that it was going on with the unfinished one.

**Fix.** While a table's import is unfinished, `tamp import` takes only a manifest that names the run which came last, or one with nothing but specs, which gives the import up and says so. At first a manifest gave up each table for which it had no runs, so the next day's still did, if it listed every table's spec.

**Not enough.** The check was the command's alone, so [two imports at once](two-imports-shared-one-guard.md) got past it.

**Tests.** `TestAnotherManifestDoesNotEndAnInterruptedImport` and `TestAManifestWithOtherTablesRunsGivesUpNoImport`.
