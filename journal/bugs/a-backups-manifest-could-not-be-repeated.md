# A backup's manifest could not be imported again

**Found by** a model, in a test of the real programs.

**How it showed.** After the `tamp resume --retention` that the import advises, a repeat was refused: "the manifest keeps them for ever".

**Cause.** A backup's manifest [has its retention paused](exported-backup-keeps-an-old-retention.md), and the import took that for [an operator's pause](fresh-manifest-and-retention.md).

**Fix.** The manifest says that the retention was running. If it adds no run, only the periods are compared. With new runs, or a pause that the backup itself had, it is still refused until the table's retention is ended.

**Cost.** An older `tamp` refuses such a manifest, for its unknown field.

**Test.** `TestABackupsManifestCanBeRepeatedOnceItsRetentionIsResumed`.
