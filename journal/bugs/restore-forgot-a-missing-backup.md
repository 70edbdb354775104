# A restore forgot a missing backup

A model found it, in a test of real processes.

A restored cluster expired every absent backup older than its source, even one noted as missing, and deleted its files. A noted one now keeps its hold until it is deleted. One that an earlier release had already expired in the log is not covered.

The test is `TestARestoreKeepsTheFilesOfAMissingBackup`.
