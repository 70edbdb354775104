# Old disks answered before they had looked at the store

**Found** by a model, on real processes. Three coordinators were put back from a snapshot beside a slow store. They listed tables without acknowledged files, took commits and accepted revoked credentials.

**Cause.** A shard served while its shipper first read the head. Folders that were known to be copies never read it at all.

**Fix.** [The first look](../the-first-look.md), which also has the cost.

**Tests.** `TestOldDisksServeNothingHoweverLongTheStoreIsSilent`, `TestAShardWithItsOwnHeadServesNothingIfShard0HasARival`, `TestKnownCopiesStopServingOnceTheirOriginalGoesOn`, and on real processes `TestOldDisksListNothingAndVouchForNobodyWhileTheStoreIsSilent`.
`TestTheWaitForTheFirstLookCostsNoLease` and `TestAClusterWhoseStoreWentWithThePowerMovesToACopy` guard what the wait could have broken.
