# A restore forgot a missing backup

A model found it, in a test of real processes.

A restored cluster expired every absent backup older than its source, even one noted as missing, and deleted its files. A noted one now keeps its hold until it is deleted. By reading, one that an earlier release had already expired in the log seemed not to be covered. A test of that, `TestARestoreKeepsTheFilesOfAMissingBackupThatAnEarlierReleaseExpired`, passed with no further change.

The test is `TestARestoreKeepsTheFilesOfAMissingBackup`.
