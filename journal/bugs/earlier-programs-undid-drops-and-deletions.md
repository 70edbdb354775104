# Earlier programs undid dropped columns and deletions

**Found by** a model that tested the unchanged programs.

**How it showed.** After an upgrade, the third release's `tamp export` brought a dropped column back in the importer, and its `table restore` undid a deletion unasked. Its `scan` showed the column.

**Cause.** Those programs know of neither, and nothing refused them.

**Fix.** A listing for a copy is refused such a program if the table has dropped columns. A restore's table is created only if the cluster keeps its backup for it, which those programs never ask for.

Their `scan` makes the same request as the last release's readers, which hide the column and must go on working. So the table's options get an empty tie, `"window_seconds":0`, which only the earlier programs refuse. A table from which the last release dropped a column lacks that until its schema next changes, so the door adds it to each reader's listing.

**Cost.** The third release's `table restore` no longer works on an upgraded cluster. Its Go programs can neither read nor write a table that has dropped a column.

**Test.** `TestAnEarlierProgramCannotExportATableThatHasDroppedAColumn`, `TestAnEarlierProgramCannotRestoreATable`, `TestAnEarlierReaderRefusesATableThatHasDroppedAColumn`, `TestAnEarlierReaderRefusesATableFromWhichTheFourthReleaseDroppedAColumn`.
