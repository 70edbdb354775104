# An exported backup past the count freed its files as soon as it went missing

**Found** by a model, testing real programs.

**How it showed.** A backup that was exported or restored from, and older than those kept, was removed from the store. In 30 s its files went, and it was never listed as missing.

**Cause.** The log had it as expired, so only its mark kept it, and only a complete backup could be missing.

**Fix.** A claimed backup is not expired in the log. One that an earlier release expired counts as missing if it goes with no record.

**Cost.** If a leader dies while it expires a backup in a full store, that backup may be listed as missing.

**Test.** `TestAnExportedBackupPastTheCountHoldsItsFilesWhileItIsMissing`.
