# A change of leader failed a backup that was asked for

**Found** by a model, testing real programs.

**How it showed.** A follower came back with an empty disk during a backup, and then took the lead. `tamp backup create` failed.

**Cause.** It had been sent a snapshot from after the backup began, and so lacked the state to save.

**Fix.** The call then begins another backup, under a number that follows from its own, so that a client's repeat finds the same one. That includes all that the first would have. A scheduled backup was already tried again.

**Test.** `TestARequestedBackupOutlastsALeaderThatLacksTheFrozenState`.
