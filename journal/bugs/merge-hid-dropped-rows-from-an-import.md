# A merge hid dropped rows from the check of a fresh export

**Found by** a model that tried to break [that check](fresh-export-names-dropped-rows.md) in a two-step move between real clusters.

**How it showed.** The new cluster removed an imported file, and merged its cell. A fresh export was then imported with status 0, and the table lacked rows that the export named. The refusals also advised an undo that was refused, or a new table, which could not take the imported paths.

**Cause.** The check passed any cell with a merged file. It also compared only counts, so a run that the export lacked could stand in for one that the table lacked.

**Fix.** An export adds runs only on proof: every live row comes from a run that it names, and each cell has exactly as many rows as those runs. An undo is advised only if a dry run of it passes, with the manifest's line to give it.

**Cost.** A newest-wins table whose merges have dropped rows takes no more runs from an export, nor does a merged table while its shard's leader is of an earlier release. The refusal for missing rows says how to add the new runs all the same.

**A limit, which breaks no promise.** An export that adds no run must pass for a table in use, or an import could not be repeated. It changes no row. Its rows may differ by then, and both the import and [the manual](../../docs/adopting.md) say that they were not compared.

**Tests.** `TestScripts/import-after-merge`, `TestARunThatAnExportLacksDoesNotStandInForOneThatTheTableLacks` and `TestTheUndoThatARefusedExportAdvisesWorks`.
