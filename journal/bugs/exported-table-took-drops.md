# An exported table confirmed the removal of cells and files

**Found** by a model, on real processes.

**How it showed.** `tamp table drop-windows` and `remove-file` succeeded, and the importing cluster kept the rows.

**Cause.** The export's mark was checked only against writes, resuming and dropping the table.

**Fix.** From level 2 both are refused, as a write is. After a restore or an override they wait until the exports are known. Retention goes on, since the importer has its own.

**Test.** `TestAnExportedTableLosesNoCellOrFile`.

A new or shorter retention erased rows in the same way, and is refused too: `TestScripts/exported-retention.txt`.
