# A backup's marks did not ask for encryption

**Found** by a model, with a proxy that played a bucket's policy before real processes.

**How it showed.** `init --restore` and `export --backup --store-endpoint` were denied.

**Cause.** Both opened the store from their flags alone.

**Fix.** A vault that was given no encryption takes that of the backup's settings before it writes. So does `tamp backup delete`, for its record.

**Test.** `TestABackupsMarksAskForItsEncryption`.
