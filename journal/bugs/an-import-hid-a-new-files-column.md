# An import hid a new file's column that had a dropped name

**Found by** a model that tested the unchanged programs.

**How it showed.** The import said nothing, readers did not see the values, and the merge left them out. `tamp put` refused the same file.

**Cause.** A new file was judged as one that the table already stores, and those may have dropped columns.

**Fix.** It is refused, unless the manifest's own spec has dropped that column. A folder's files that are already imported pass.

**Cost.** The footer is parsed twice in a table that has dropped a column.

**Test.** `TestAnImportRefusesANewFileWithADroppedColumn`.
