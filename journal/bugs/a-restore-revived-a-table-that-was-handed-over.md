# A restore revived a table that was handed over

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was exported, its export ended, and it was dropped. A restore to an earlier backup brought it back, and it took writes and a clone. The importer then deleted its files.

**Cause.** The handover counted only while the table was dropped.

**First fix.** It came back as exported, as it would if the export had never ended. To refuse the restore would let one table stop the recovery of all.
That was not enough: the cluster listed a table whose scan failed once the importer had released its files.

**Fix.** The restore leaves the table out, and names it. Copying its files would make a restore's time depend on the table's size, and the importer has every row.

**Cost.** If no importer has the table, it takes one more step to get it back: `tamp table restore --as`.

**Test.** `TestATableThatWasHandedOverAndDroppedIsLeftOutOfARestore`.
