# A deleted export comes back as missing

A model found it, in a test of real processes.

This is open. Records of deletions are pruned by the backup's age, so with over 256 later ones, that of an old backup goes before a related cluster sees it. That one warns of a missing backup, and loses nothing. No fix was tried.

The test is `TestTheRecordOfAnOldBackupsDeletionStaysForRelativesToSee`.
