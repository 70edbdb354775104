# In a full store, a backup that lost its parts freed its files

**Found** by a model, reading the [fix for full stores](full-store-not-freed.md), and shown in a test of the chores. A model that tested real programs also saw that a backup which went missing there was not listed.

**Cause.** A full store takes no record, so a deletion was signalled by leaving only `complete`. A fault can leave the same, as it can any state that deleting objects leads to. The note `missing` could not be written either.

**Fix.** Both go through the cluster. If the record is refused even once the objects are gone, `tamp backup delete` calls `GiveUpBackup`, which logs the expiry with steps that every release knows.
`backup list` and `backup delete` ask `ListHeldBackups`, and show as missing what the cluster holds and the store lacks.

**Cost.** Two calls more in the API. In a store that stays full, a deletion with `--store-endpoint` frees no data file, and fails with the command that does; a related cluster must be told by itself. A deletion there now counts at once, not after a minute.

**Tests.** `TestABackupThatLosesItsPartsInAFullStoreHoldsItsFiles`, `TestAFullStoresBackupsAreListedAndDeletedThroughTheCluster`.
