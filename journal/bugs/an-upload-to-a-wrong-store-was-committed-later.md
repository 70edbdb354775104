# An upload to a wrong store was committed once the right one was back

**Found by** a model that was fixing the first seconds of the same fault.

**How it showed.** A store restarted without its disk, and the cluster stopped within 5 s. A writer that already had a token uploaded its file a minute later, and its commit waited. When the disk was mounted again, the commit was acknowledged, for a file that the store lacked. The guarantees admitted such a loss only for the first 5 to 12 s.

**Cause.** No lease runs out while the store lease is gone, and nothing asked where an open upload had gone meanwhile.

**Fix.** From level 6, a shard ends every ingest, block and attempt when it has found the store sound again after lost links. Their commits are late, and writers upload again. Pins stay. A shard that had no leader when the store was found wrong is told once the store is back. It can acknowledge such a commit in the seconds before that, and so can one that is still down then.

**Test.** `TestAnUploadThatWentToAWrongStoreIsNotCommittedOnceTheRightOneIsBack`. The history checker now allows a lease to end early after a wrong store, as it does after a move.

**Cost.** Merges and writes that were under way are repeated, also when only one member had saved its shards in a copy of the bucket.
