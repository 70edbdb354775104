# A cluster that had never saved a link had no store lease

**How it showed.** In `TestDisasters` 770003066, such a cluster was cut off, and went on beside an override from a copy of its disks.

**Cause.** It was exempt, so that a new cluster could serve before it had reached its store.

**Fix.** Every cluster with a store needs the lease. An empty folder is a good look until the shard has settled a link. The simulator no longer excuses the case.

**Cost.** A new cluster serves only after its first listing of the store.

**Test.** `TestAClusterThatNeverSavedALinkDoesNotServeBesideItsSuccessor`.
