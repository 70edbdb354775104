# Backups took parts from after a restore

**Found by** a model, on the real programs. Undoing a restore gave a state that never was. A backup that a restore had interrupted became complete, without a row from before it was asked for.

**Cause.** A shard with no tag for a backup gives its present state. One with no live file took no tag before it went back, nor did one whose head was in the store that it had left.

**Fix.** Every shard tags its head before it goes back, as often as brings all to one count of tags. A running backup fails when its register is adopted.

**Cost.** None that was seen.

**Tests.** `TestARestoreIsUndoneByItsBackup`, `TestABackupThatARestoreInterruptsNeverBecomesComplete` and `TestARestoreThatReachesItsShardsOneByOneIsStillOneDecision`.
