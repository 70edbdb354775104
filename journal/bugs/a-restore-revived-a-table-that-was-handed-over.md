# A restore revived a table that was handed over

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was exported, its export ended, and it was dropped. A restore to an earlier backup brought it back, and it took writes and a clone. The importer then deleted its files.

**Cause.** The handover counted only while the table was dropped.

**Fix.** It comes back as exported, as it would if the export had never ended. To refuse the restore would let one table stop the recovery of all.

**Cost.** Its importer may still delete the files, so copy it with `tamp table restore --as`. If no importer has it, end the export again.

**Test.** `TestATableThatWasHandedOverAndDroppedComesBackAsExported`.
