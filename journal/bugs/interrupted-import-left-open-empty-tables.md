# An interrupted import left tables that were empty and open

**Found** by a model, in a test of real processes.

**How it showed.** An import of 2,000 small tables was killed. 69 of the 343 that it had made scanned as empty, with no error. One took a write, and the manifest was then refused.

**Cause.** Making a table and adding its first runs are two commands, and only the second closed it.

**Fix.** `CreateTable` takes the name of an import, and the table then starts part-way through that.

**Cost.** A field in the request, which is heeded at level 2, and `CreateTableToImport` in the Go client.

**Limit.** At level 1 the gap remains: `TestKnownBugAtLevel1AnImportThatEndsJustAfterItMadeItsTableLeavesThatOpen`.

**Test.** `TestAnImportThatEndsJustAfterItMadeItsTableLeavesThatClosed`.
