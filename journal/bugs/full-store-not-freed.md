# A full store could not be freed by deleting or expiring backups

**Found** by a model, in a test of the real programs behind a proxy that refused writes. The fix for absent backups caused it.

**Cause.** Both began by writing the record `deleted`.

**Fix.** The store's client tells a lack of room, which is status 507 or a quota, from other refusals. Expiry then does without the record, since the log has it.
`tamp backup delete` removes the objects, and [has the cluster log the deletion](parts-lost-in-a-full-store.md).

**Tests.** `TestAFullStoreIsFreedByDeletingOrExpiringABackup`, `TestABackupThatIsBeingPutBackIsNotTakenForDeleted`, `TestALackOfRoomIsToldFromOtherRefusals`.

**Rejected.** Removing only `complete`, which is just what a rollback can do. Removing all but `complete` was the first fix, and lost data.
