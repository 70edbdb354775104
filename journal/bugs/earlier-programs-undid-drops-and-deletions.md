# Earlier programs undid dropped columns and deletions

**Found by** a model that tested the unchanged programs.

**How it showed.** After an upgrade, the third release's `tamp export` brought a dropped column back in the importer, and its `table restore` undid a deletion unasked. Its `scan` showed the column.

**Cause.** Those programs know of neither, and nothing refused them.

**Fix.** A listing for a copy is refused such a program if the table has dropped columns. A restore's table is created only if the cluster keeps its backup for it, which those programs never ask for.

Their `scan` is not fixed. Its request is the same as that of the last release's readers, which hide the column and must go on working.

**Cost.** The third release's `table restore` no longer works on an upgraded cluster.

**Test.** `TestAnEarlierProgramCannotExportATableThatHasDroppedAColumn`, `TestAnEarlierProgramCannotRestoreATable`, `TestKnownBugAReaderThatCannotHideDroppedColumnsGetsAListing`.
