# A cluster moved into the bucket that its rehearsal had used

**Found** by a model, in a test of real processes.

**How it showed.** The real bucket was copied over the rehearsal's, which deleted nothing there, and the real cluster moved. Two of its three backups could no longer be restored, and `latest` had the rehearsal's rows.

**Cause.** A copy has its original's id, so its backups and its records of deletions passed for the original's. The move looked only for what the store lacked.

**Fix.** A cluster that is no copy refuses a store with the note that a copy leaves on arrival.

**Cost.** A moved cluster that was never accepted, and that goes on to a copy of its bucket while its store is down, is refused too. The message names the note to delete.

**Still open.** A rehearsal that was given `--accept-store` or `--allow-missing` leaves no such note. Refusing every store with later stamps was weighed, but that is the right move after an override from an old disk, or a rollback. `TestAClusterDoesNotMoveIntoABucketThatItsRehearsalHadAccepted` shows it.

**Test.** `TestAClusterDoesNotMoveIntoItsRehearsalsBucket`.
