# Writes were acknowledged into a store that was known to be empty

**Found by** a model, on the real programs. The store restarted without its disk. Status said that it was empty or the wrong one, and commits went on. Once the disk was mounted, their files were gone, and the table could not be scanned.

**Cause.** A wrong store stopped only saving and deleting.

**Fix.** From level 5, a look that finds links missing ends [the store lease](../the-store-lease.md) at once.

**What failed.** At first each shard went by its own chain. A shard that had no files began a new chain in the empty store, and served again. Now news of missing links stops every shard until all have settled a link, which each does only once it has found its files.

**Cost.** If one shard lacks a file after a rollback, no shard serves until the operator mends the store or gives the file up. A write can still be acknowledged in the 5 s before the next look.

**Tests.** `TestAnEmptyOrRolledBackStoreEndsTheLeaseAtOnce`, `TestNoWriteIsAcknowledgedIntoAStoreThatIsKnownToBeEmpty`.
