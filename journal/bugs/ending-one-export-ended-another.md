# Ending one export of a backup ended another (partly open)

**Found by** a model, reading the fix for [the same mistake with clones](ending-one-clone-emptied-another.md). Two teams export `latest` within an hour. One deletes the backup when it is done, and the other's importer loses files.

**Cause.** All exports shared one mark.

**Fix.** From level 4 the backup has the time of each, and stays until each has been named. Exports that give no time still share a mark, as do two importers of one manifest.

**Cost.** `--exported` is refused for a backup that was exported twice, even to the same importer.

**Test.** `TestABackupStaysUntilEachOfItsExportsHasEnded`.

**Still open.** A model then showed, on the real programs, that the fourth release's `tamp backup delete --exported` deletes a backup with two exports, at level 4 too.
Only the command counts them: `DeleteBackup` has one flag, which the catalog takes for all. The request must name the exports that it gives up, and the catalog refuse if there are others.
That changes the protocol, and has not been tried. `TestKnownBugABareRequestDeletesABackupWithTwoExports` shows it.
