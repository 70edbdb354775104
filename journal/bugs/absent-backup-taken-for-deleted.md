# A backup that the store had lost sight of was taken for deleted

**Found** by the simulator, in about 1 of 70,000 runs, and traced by a model.

**How it showed.** A file was deleted although a complete or exported backup named it.

| Seed | Steps |
| --- | --- |
| 18030047 of 5179be2 | The backup is marked, and waits for a stamp. A shard looks for its part again, meets an outage, and fails it. It is exported. A rollback takes that mark and a stamp that the log does not yet have. The backup is removed as failed. |
| 18202182 of 9f73e81, an upgrade | The same steps, with a restart of the leader before the stamp is logged. |
| 19033059 of 5179be2 | The backup is marked and then failed. A rollback that takes no stamp hides it, and it is forgotten. The store comes back with it, it is exported, and its files go. |
| 16067623 of 3c2a62b | A backup of the minute after a cold start has no stamp after it. A rollback takes it, and it is forgotten. |

**Causes and fixes.**

- Absence counted as deletion. Now `tamp backup delete` and expiry first write `deleted`, and a hold ends only by that, or when an operator accepts the store.
  The record also keeps a frozen leader's late writes from offering the backup again.
- Looking for a part again could fail a backup that was on offer. It no longer does, and one that fails for another reason once it is on offer stays until it would have expired.
- The collector went by a listing of backups that could be 30 s old, or from another store. It now reuses one only if a stamp has followed it and no hold has changed, and checks the store after it too.
- A rollback could take an export's mark unnoticed. `tamp export --backup` now waits for the cluster's next stamp, and fails if its mark has gone. Shards write lost records of exports and revocations again, and a restored cluster its mark.

**What cannot be fixed.** If no cluster is running, a rollback to just before an export leaves the store and the disks exactly as if there had been none. So [such an export is refused](export-unconfirmed.md).

**Cost.** Shard 0 stamps every 4 s. An export from a backup takes up to 4 s more, or 9 s if its cluster is down. Each cluster keeps 256 small objects more. A backup that is removed by hand holds its files until `--accept-store`.

**Tests.** Those of `internal/chores/roster/absence_test.go`. The seeds are `TestABackupOnOfferOutlastsAnOutageAndTheLossOfItsMark`, `TestABackupThatComesBackAfterItWasForgottenHoldsItsFiles` and `TestARollbackPastABackupOfAColdStartsMinuteFreesNoFile`.
The simulator no longer gives up on a backup that the store lost while it ran, and excuses a lost mark only until the export is confirmed.

**Rejected.** Expiring an absent backup by count: it may have been exported, and its mark is absent too. Making a backup wait out the cold start's minute: the record makes that needless.
