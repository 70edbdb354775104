# A restore went on in a store that a running cluster had left

**Found by** a model, on the real programs. A cluster moved with `--old-store-gone`. The old store came back before the cluster's note reached it, and a restore went on there, without the commits since the move. The moved cluster answered the restore's questions all the while.

**Cause.** The restore saw that the cluster used another store and had later links. It took its own store for a copy of the bucket, as in a rehearsal.

**Options.** Comparing the address of the store that the cluster had left would miss a store with two addresses. So the cluster's status gives the last link before its last move, and a store whose head is no later is one from before that move.

**Fix.** A restore, an override or a takeover in such a store is refused, and names the new one. `--old-store-gone` lifts that, as it does for a seal.

**What failed.** A rehearsal that had begun in a copy of the bucket, and had then moved, blocked its original's restore. Status now also gives the link at which such a history forked.

**Cost.** A rehearsal in a copy of the bucket from before a move needs `--old-store-gone`. If no member answers, [nothing can tell](what-no-store-knows.md).

**Test.** `TestARestoreIsRefusedInAStoreThatARunningClusterHasLeft`.
