# A cluster deleted files that a related cluster's backup or export named

**Found** by a model, testing restores on real processes, with no fault.

**How it showed.** After a restore from a backup that was not the newest, or a second restore of one backup, deleting the restored-from backup let the new cluster delete
files of backups that were still listed as complete. A second restore also forgot what the first had exported and revoked: the importer's files went, and a revoked credential worked again.

**Cause.** A shard listed only its own cluster's backups, and read only its own records and its parent's.

**Fix.** The collector's guard lists every backup under the root, and keeps the files of those whose first incarnation is its own. It keeps only hashes, of the files that it could delete.
It also keeps the files of tables that related clusters have exported. Each shard leaves its origin beside its stamps, which tells relatives from strangers with the same table names,
and bounds the tokens that an export can name, so a drill's export holds no later file and stops no writer. A restore reads every relative's records. Ending an export removes the relatives' records of it too.
Imported objects are now judged by the same guard before they become unneeded.

**Cost.** Up to three more listings in 30 s for each shard that deletes, and one read of each relative's backup. A restore after a drill that revoked the credentials finds them revoked, since nothing tells a drill from a real restore.

**Tests.** `TestARelatedClustersBackupHoldsItsFiles`, `TestASecondRestoreKnowsWhatTheFirstExportedAndRevoked`, `TestADrillsExportHoldsItsFilesAndNoLaterOnes`, `TestAParentsExportAfterTheRestoreHoldsItsFiles`.

**Rejected.** Marking the table as exported in every relative would let a drill stop the running cluster's writers. Holding the whole table's garbage would grow without bound.
