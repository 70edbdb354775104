# A move did not look for the files of a related cluster's exported table

**Found** by a model, reading the code, and shown in a test of real servers.

**How it showed.** A drill wrote to a table and exported it after the bucket was copied. The move succeeded, and carried the export's record, but not its file.

**Cause.** Only the other cluster's catalog names those files.

**Fix.** The new store must have all that the old one has in that table's folders, but for what the moving cluster wrote after the two parted.

**Cost.** If a relative has exported a table, a move lists the old store's whole root once. It also asks for that table's garbage, and for the files of a stranger's table of the same id.

**If the old store is down,** nothing names the files. So the move is refused if the new store has the record of such an export, and needs `--allow-missing` even if all the files are there.

**Limit.** Files that only the relative imported are not looked for. Nor, if the old store is down, is a table that was exported after the bucket was copied: `TestKnownBugAMoveFromAStoreThatIsDownLeavesARelativesExportedFiles`.
No check can close that. The relative may itself be younger than the copy, and leaves nothing in the new store or in the moving cluster, so both look just as if there had been no export.
Refusing every move from a store that is down was rejected: it would lead everyone to `--allow-missing`, which checks nothing. The move deletes nothing from the old store.

**Test.** `TestAMoveIsRefusedWithoutTheFilesOfARelativesExportedTable`, `TestAMoveFromAStoreThatIsDownIsRefusedIfARelativeHasExportedATable`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
