# An import went on in a restored cluster, or in another store

**Found by** a model that tested the unchanged programs.

**How it showed.** The disks were lost during an import, and the cluster was restored while the command waited. It reported 20,000 files, and the table had 14,000. In another test, an import checked its objects, the store was moved without them, and the import then added them.

**Cause.** A request did not say which history or store its caller had looked at.

**Fix.** Each request names the table's incarnation and the store's endpoint, and is refused if either has changed. Below level 4 the command compares them itself, and so may add one batch before it fails.

**Failed attempt.** Sending the fields at every level. The last release's members refuse fields that they do not know.

**Cost.** The operator repeats the command.

**Test.** `TestAnImportDoesNotGoOnInARestoredCluster`, `TestAnImportAddsNoFileThatItCheckedInTheOldStore`.
