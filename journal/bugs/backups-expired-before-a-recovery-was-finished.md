# Backups expired before a recovery was finished

**Found by** a model. Scheduled backups went on after a restore, and within a day the earlier ones, which had the missing rows, were gone.

**Cause.** A recovery pauses its tables' deleting, and not the expiry of backups.

**Fix.** From level 6, backups from before a recovery stay as long as the recovery's own backup, which `tamp recover --finish` deletes.

**Tests.** `TestBackupsFromBeforeARecoveryStayAsLongAsItsOwn`.

**Cost.** Until then, the store also keeps those backups' files.
