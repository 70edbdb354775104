# A move of the store lost a revocation or an export

**Found** by a model, in a test of the real programs.

**How it showed.** A credential was revoked between the copy of the bucket and the move. The coordinators were lost just after the move succeeded, and the credential worked again in the restored cluster.

**Cause.** The move answered before the shards had written their records to the new store.

**Fix.** Once every shard has the new address, the call writes the records of all revocations and exports there, and fails if it cannot.

**Cost.** A move lists the tables once more, and writes an empty object for each record.

**Test.** `TestAMoveSucceedsOnlyOnceTheNewStoreHasTheRecords`.
