# A cluster that had lost its store called a committed write late

**Found** by a model, on real processes. Disks were snapshotted during an append, whose answer was lost. The retry reached a cluster on those snapshots and heard "late", so the writer appended again, and after the takeover the row was there twice.

**Cause.** Losing closes every lease as late. But the rival may have committed the token, or have issued one that this copy never did.

**Fix.** A leader that has lost answers "too old to know" in place of "late" or "never issued". Only the answer changes, so it needs no level. A writer whose ingest really was late must now look before it repeats.

**Test.** `TestAClusterThatHasLostDisownsNoCommit`.
