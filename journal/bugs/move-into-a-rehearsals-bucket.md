# A cluster moved into the bucket that its rehearsal had used

**Found** by a model, in a test of real processes.

**How it showed.** The real bucket was copied over the rehearsal's, which deleted nothing there, and the real cluster moved. Two of its three backups could no longer be restored, and `latest` had the rehearsal's rows.

**Cause.** A copy has its original's id, so its backups and its records of deletions passed for the original's. The move looked only for what the store lacked.

**Fix.** A cluster that is no copy refuses a store with the note that a copy leaves on arrival.

**Cost.** A moved cluster that was never accepted, and that goes on to a copy of its bucket while its store is down, is refused too. The message names the note to delete.

**A first fix fell short.** A move with `--allow-missing` left no note, and the refusals even advised that flag. It now leaves one, and they do not. Only a later `--accept-store`, which the manual forbids in a rehearsal, removes it. Refusing every store with later stamps was weighed, but that is the right move after an override from an old disk, or a rollback.

**Tests.** `TestAClusterDoesNotMoveIntoItsRehearsalsBucket` and `TestAClusterDoesNotMoveIntoABucketThatItsRehearsalWasAllowedInto`.
