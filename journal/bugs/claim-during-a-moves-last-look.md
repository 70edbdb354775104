# A table's restore claimed its backup in the store that the cluster was leaving

**Found** by a model, reading the code, and shown in a test of real servers.

**How it showed.** `tamp table restore` began during a move's last look. It copied the files in the new store, where the backup had no claim and could expire.

**Cause.** The command opened the backups once, at the address that it first saw.

**Fix.** After its claim it waits until no fence stands, and claims again if the store has moved. It follows a later move too, so the claim ends where it now is.

**Cost.** One more call, and up to 20 s if a move's node has died.

**A wrong guess.** A drill that is restored at that moment loses its mark too, but no file. It runs on the old store, which the moved cluster no longer deletes from, and may follow only to one that has its newest backup. `TestADrillDoesNotFollowAClusterThatHasExpiredItsBackup` passed with no fix.

**Test.** `TestATablesRestoreThatMeetsAMoveClaimsItsBackupInTheNewStore`.
