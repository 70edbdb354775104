# An export from a backup carried a running retention

**Found** by a model, reading the code.

**Cause.** The manifest had the backup's period. If that had since been lengthened or turned off, the importing cluster dropped rows by the old one. A restore pauses retention for this reason.

**Fix.** The manifest has it as paused, and the import says so.

**Test.** `TestAnExportFromABackupPausesRetention`.
