# Bare calls skipped checks that keep files

**Found by** a model that read the code.

**How it showed.** In tests of real processes, `AlterTable` removed a lost file whose inputs a rollback had brought back. `KeepBackup`, as an earlier release's `clone` and `export --backup` call it, promised files that an importer may delete.

**Cause.** Only this release's programs looked.

**Fix.** The door searches the store before a removal that is not forced. It keeps no backup for a clone or a manifest while a table is handed over, unless the request says that its caller minds that.

**Cost.** The search now counts towards the call's timeout. An earlier release's `tamp` cannot clone, or export a backup, while any table is handed over.

**Still open.** An earlier client's drop of a column names no table id. Its late retry is the same message as a sound request to a later table of that name, so a door could only refuse both.

**Test.** `TestKnownBugALateDropOfAColumnWithNoIdReachesASuccessor`, `TestRemovingALostFileNamesTheDeletedInputsThatARollbackBroughtBack` and `TestFilesThatWereHandedOverArePromisedToNobodyElse`.
