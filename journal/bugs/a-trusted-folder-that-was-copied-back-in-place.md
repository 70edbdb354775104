# A trusted folder that was copied back in place was not noticed

**Found by** a model that tested the unchanged programs.

**How it showed.** With `--trust-disk`, after a power cut, one member's folder was put back from a backup as `rsync -a --delete` does. It and a member that was behind then served without an acknowledged row.

**Cause.** A copy is known by the file `home`, which records its own time of birth. It was written once at each start, so the backup had the same one, and the tool left it in place.

**Fix.** With `--trust-disk`, the node makes that file anew every half second. A backup's then differs, so the tool replaces it, and the replacement does not match its own birth. Judging the log's files by their change times was set aside, since `chown` changes those too.

**Test.** `TestABackupThatIsCopiedBackOverATrustedFolderIsNoticed`.

**Cost.** Two small synced writes a second, only with `--trust-disk`. A backup that read `home` in the last half second before the power cut is still not noticed.
