# A deleted row was never purged if its key was written again

**Found by** a model that tested rows on real processes.

**How it showed.** After a delete and a new put of one key, the deleted value stayed in the oldest file for five purge periods, and status had nothing to merge.

**Cause.** A merge of the two small runs dropped the tombstone as overwritten. Its output counted no tombstones, so the run forgot that a purge was due.

**Fix.** From level 2, if a job that may not drop tombstones reports overwritten rows, its outputs that overlap an input with tombstones are marked as possibly hiding a deleted row.
The mark passes through later merges, keeps the first tombstone's time, and ends with a purge. Files merged at level 1 have no mark: `tamp table merge` rewrites their cells.

**Cost.** A purge may rewrite the files under a marked one, as it would have for the tombstone.

**Tests.** `TestADeletedRowIsPurgedAlthoughItsKeyIsWrittenAgain`, and `TestDeletedRowsLeaveWithinThePurgePeriod`, which times every deleted row.
