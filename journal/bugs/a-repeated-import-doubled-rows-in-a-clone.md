# A repeated import doubled rows in a clone

**Found by** a model that tested the unchanged programs.

**How it showed.** A Hive folder was imported again in a clone, and in a cluster that had imported an export. Each took all its files a second time. A clone also took a file that its parent had imported and then dropped.

**Cause.** An earlier file was known only by its copy's path, which has the cluster's root and the table's id. A clone's ledger has only the live files.

**Fix.** A first fix refused an original whose inherited copy was still listed, so the rows still doubled after a merge. From level 6 the ledger also gets the path that the table's own copy would have, and the import adds only the new files. A clone whose parent had lost imported runs refuses the folder. A table that inherited its copies at level 5 has no such entry, and there [the comparison of rows](a-second-import-doubled-an-overwritten-partition.md) refuses the repeat.

**Cost.** A repeated import of a folder lists the table once more. Each inherited copy takes a second entry in the ledger. A clone takes no new files if retention had dropped some of its parent's.

**Test.** `TestAFolderIsImportedOnceIntoATableThatHasAnothersCopiesOfIt`, `TestATableKnowsTheOriginalOfAnInheritedCopyFromLevel6` and `TestACloneDoesNotImportWhatItsParentHadDropped`.
