# A full store could not be freed by deleting or expiring backups

**Found** by a model, in a test of the real programs behind a proxy that refused writes. The fix for absent backups caused it.

**Cause.** Both began by writing the record `deleted`.

**Fix.** The store's client tells a lack of room, which is status 507 or a quota, from other refusals. Expiry then does without the record, since the log has it.
`tamp backup delete` removes all of the backup but `complete`, and the cluster takes a backup that stays so for 30 s as deleted.
No rollback leads to that state, since `complete` is written after the parts and deleted before them. The wait covers a backup that is being copied back.

**Cost.** In a full store a deletion takes up to a minute to count.

**Tests.** `TestAFullStoreIsFreedByDeletingOrExpiringABackup`, `TestABackupThatIsBeingPutBackIsNotTakenForDeleted`, `TestALackOfRoomIsToldFromOtherRefusals`.

**Rejected.** Removing only `complete`, which is just what a rollback can do.
