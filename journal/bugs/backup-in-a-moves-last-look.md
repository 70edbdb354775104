# A backup that was made during a move's last look stayed in the old store

**Found by** a model that tested real processes, with the new store 100 ms away.

**How it showed.** `backup create` and the move both succeeded, and the backup was then missing.

**Cause.** The fence held back commits, but not backups.

**Fix.** A backup is logged as complete only if no fence stands, and the store is the same, after its mark was seen. So the move's last look finds it, or it is looked for again after the move, and fails if it is not there. There is no fence before `tamp upgrade finish`.

**Test.** `TestABackupInAMovesLastLookIsNotConfirmedInTheOldStoreAlone`.
