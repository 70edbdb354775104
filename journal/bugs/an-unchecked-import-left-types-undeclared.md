# An unchecked import left wider types undeclared

**Found by** a model that tested the unchanged programs.

**How it showed.** After `import --no-check-store`, Python read 16777217.0 as 16777216.0, and left out a struct's field.

**Cause.** The flag also skipped reading and declaring the files' columns.

**Fix.** Their columns are always read, unless the table has just those of an unedited export.

**Cost.** Such an import of Parquet files now needs the store.

**Test.** `TestAnUncheckedImportDeclaresOrRefusesItsFilesTypes`.
