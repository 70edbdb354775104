# An import brought back a dropped column

**Found by** a model that tested the unchanged programs.

**How it showed.** A column was dropped and the table exported. The new cluster already had the empty table, with the present columns. The import declared the dropped column again, from the files.

**Cause.** An existing table only had to lack the dropped column, and not to know that it was dropped.

**Fix.** The import is refused unless the table has dropped every name that the manifest has.

**Cost.** Such an empty table must be dropped, so that the import creates it.

**Test.** `TestAnExportIsRefusedByATableThatHasNotDroppedItsColumns`.
