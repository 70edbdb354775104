# Ending one export of a backup ended another

**Found by** a model, reading the fix for [the same mistake with clones](ending-one-clone-emptied-another.md). Two teams export `latest` within an hour. One deletes the backup when it is done, and the other's importer loses files.

**Cause.** All exports shared one mark.

**Fix.** From level 4 the backup has the time of each, and stays until each has been named. Exports from before level 4 share a mark, as do two importers of one manifest.

**Cost.** `--exported` is refused for a backup that was exported twice, even to the same importer.

**Test.** `TestABackupStaysUntilEachOfItsExportsHasEnded`.

**That fix was in the wrong place.** A model then showed, on the real programs, that the fourth release's `tamp backup delete --exported` deletes a backup with two exports.
Only the command counted them, and the catalog took one flag for all. So it did for `--cloned`, and for a `KeepBackup` that ends `exported`.

Now a flag allows for one use, and the catalog refuses if there are more. The others are ended first, by name, which needed no new field. The door gives a time to an export that has none, and counts clones itself before level 4.
The cost is that a retry of such an export counts as a second one.
A model then found two holes. A late `KeepBackup` that ends `exported` took a later export, so it must now name any that has a time. And two bare exports in one millisecond shared a mark, so each door now gives distinct times.

**Tests.** `TestARequestThatNamesNoUseOfABackupEndsAtMostOne`, `TestTwoExportsThatGiveNoTimeDoNotEndTogether`.
