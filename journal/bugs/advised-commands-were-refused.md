# Two advised commands were refused

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp verify` advised `table replace-file` for a missing file, and that refused it as not quarantined. A repeat of a finished `table restore` said only that there was no backup, once that had expired.

**Cause.** Only a merge quarantines, and none may ever read the file. The restore looked for its backup before it looked at its table.

**Fix.** An exact copy of a file that is not quarantined is put back at its own path. The restore says that its table exists and is not being restored.

**Cost.** None. A copy with other bytes still needs a quarantine.

**Test.** `TestALostFileThatNoMergeReadsIsReplacedByAnExactCopy`, `TestARepeatOfAFinishedRestoreSaysSoOnceItsBackupIsGone`.
