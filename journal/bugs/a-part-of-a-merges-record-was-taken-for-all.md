# A part of a merge's record was taken for all of it

**Found by** a model. It showed in four ways, each with default backups. With consent, a rebuild kept 52 of 849 surviving rows, and the collector then deleted the rest. Another repeated rows. A third ignored the replays that it had asked for. And the drill called a file rebuildable, of whose 21 rows 11 were lost.

**Cause.** Inputs that a backup names stay for a day, and the others go after ten minutes, with their record. Nothing in the record that was left said that there had been more. So no ancestor counted as lost, and the few kept inputs were read in the place of all the merge's sound outputs.

**Fix.** From level 6, each of a merge's records counts and names all its inputs, and a deleted one is a lost ancestor. An earlier record that a backup has split may lack inputs, and the trace says so. An inexact rebuild never sets a sound file aside, and pauses the table's deleting. See [the design](../rebuilding-with-a-loss.md).

**Tests.** `TestAMergeOfWhichABackupKeptOnlyAPart`, at levels 5 and 6; `TestRebuildsOfRandomLossesAgreeWithTheirDryRunAndKeepEachSurvivingRowOnce`.

**Cost.** Each record of a merge that a backup splits grows by about 18 bytes for each input. For a split record from before level 6, the drill counts rows as at risk although every input may be there.
