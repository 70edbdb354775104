# A repeated import doubled rows in a clone

**Found by** a model that tested the unchanged programs.

**How it showed.** A Hive folder was imported again in a clone, and in a cluster that had imported an export. Each took all its files a second time.

**Cause.** An earlier file was known only by its copy's path, which has the cluster's root and the table's id.

**Fix.** The import refuses an original whose inherited copy is still listed.

**Cost.** A repeated import of a folder lists the table once more.

**Test.** `TestAFolderIsImportedOnceIntoATableThatHasAnothersCopiesOfIt`.
