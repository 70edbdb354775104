# A deletion's time of erasure ignored an earlier load

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was loaded with `--iceberg-keep 7d`, and then unpublished. `tamp table deletions` kept saying that deleted rows would be gone in 2 s, where they would stay for over ten days.

**Cause.** It went by the table's present setting, and not by the editions in force.

**Fix.** It reads the holds that the collector reads, and names the load.

**Cost.** None.

**Still open.** A load keeps rows that were written after it, as a pin does, and the deletion says so. A table's garbage is collected in order, and that order protects the last copies of rows, so passing over a load's files was not tried.

**Test.** `TestADeletionWaitsForALoadThatOutlastsThePublishing` and `TestKnownBugALoadKeepsDeletedRowsThatWereWrittenAfterIt`.
