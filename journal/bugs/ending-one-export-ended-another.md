# Ending one export of a backup ended another

**Found by** a model, reading the fix for [the same mistake with clones](ending-one-clone-emptied-another.md). Two teams export `latest` within an hour. One deletes the backup when it is done, and the other's importer loses files.

**Cause.** All exports shared one mark.

**Fix.** From level 4 the backup has the time of each, and stays until each has been named. Exports that give no time still share a mark, as do two importers of one manifest.

**Cost.** `--exported` is refused for a backup that was exported twice, even to the same importer.

**Test.** `TestABackupStaysUntilEachOfItsExportsHasEnded`.
