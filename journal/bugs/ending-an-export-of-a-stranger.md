# Ending an export removed an unrelated cluster's record

**Found** by a model, in a test of the real programs. Both had a table of one name and id under one root, and the other ran the second release. Its restore then deleted the exported files.

**Cause.** The fix for related clusters counts one of unknown origin as a relative. That is safe for holding files, but the same list chose which records to delete.

**Fix.** Only the records of proven relatives are deleted. At first that took an origin, so the export of a parent from an earlier release could not be ended. Now [other evidence](old-strangers-export.md) counts too.

**Tests.** `TestEndingAnExportKeepsTheRecordOfAClusterOfUnknownOrigin`, `TestAnOldRelativesExportOutlastsARestoreAndCanBeEnded`.
