# A restore ran on the default settings

**Found by** a model, on the real programs. A restore deleted a dropped table's file within a delete delay of 24 h, and wrote links with no encryption. A `config set` during it expired backups, and `backup list` said that there were none.

**Cause.** A restored cluster is born empty, with default settings of version 1. A cluster that never ran `config set` has saved that same version, and at a tie the newcomer won. Shard 0 also copied its defaults round, and took changes to them.

**Fix.** Every shard takes the newest settings among the saved states, and an unborn shard's never count. Until shard 0 has its state, it neither changes, tells nor copies settings, and lists no backups. `init` learns the saved encryption before it tries the store.

**Cost.** Commands that need the settings wait for the restore.

**Tests.** `TestNoShardOfARestoreRunsOnTheEmptyClustersSettings`, `TestSettingsCannotChangeBeforeARestoreHasReadThem` and `TestARestoreThatHasYetToReadItsStateAnswersNothingFromTheEmptyOne`.
