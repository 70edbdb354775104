# Ending an export removed an unrelated cluster's record

**Found** by a model, in a test of the real programs. Both had a table of one name and id under one root, and the other ran the second release. Its restore then deleted the exported files.

**Cause.** The fix for related clusters counts one of unknown origin as a relative. That is safe for holding files, but the same list chose which records to delete.

**Fix.** Only the records of proven relatives are deleted. So the record of an ancestor from an earlier release stays, and holds its files. The case on the real programs has not been run again.

**Test.** `TestEndingAnExportKeepsTheRecordOfAClusterOfUnknownOrigin`.
