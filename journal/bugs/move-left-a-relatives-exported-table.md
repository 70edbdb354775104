# A move did not look for the files of a related cluster's exported table

**Found** by a model, reading the code, and shown in a test of real servers.

**How it showed.** A drill wrote to a table and exported it after the bucket was copied. The move succeeded, and carried the export's record, but not its file.

**Cause.** Only the other cluster's catalog names those files.

**Fix.** The new store must have all that the old one has in that table's folders, but for what the moving cluster wrote after the two parted.

**Cost.** If a relative has exported a table, a move lists the old store's whole root once. It also asks for that table's garbage, and for the files of a stranger's table of the same id.

**Limit.** Nothing names the files if the old store is down, or if only the relative imported them. `TestKnownBugAMoveFromAStoreThatIsDownLeavesARelativesExportedFiles` shows the first.
No check can close it. A table that was exported after the bucket was copied leaves nothing in the new store or in the moving cluster, so both look just as if there had been no export, and then the move must go ahead. The move deletes nothing from the old store.

**Test.** `TestAMoveIsRefusedWithoutTheFilesOfARelativesExportedTable`.
