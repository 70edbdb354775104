# Backups expired before a recovery was finished

**Found by** a model. Scheduled backups went on after a restore, and within a day the earlier ones, which had the missing rows, were gone.

**Cause.** A recovery pauses its tables' deleting, and not the expiry of backups.

**Fix.** From level 6, backups from before a recovery stay as long as the recovery's own backup, which `tamp recover --finish` deletes. That was not enough at first: a recovery made no backup if no table had a file, which is just when the earlier ones matter most. It now makes one if they keep any.

**Tests.** `TestBackupsFromBeforeARecoveryStayAsLongAsItsOwn` and `TestARestoreKeepsABackupIfOnlyEarlierBackupsHaveFiles`.

**Cost.** Until then, the store also keeps those backups' files.
