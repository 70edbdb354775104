# A second restore named no deletion

**Found by** a model that tested the unchanged programs.

**How it showed.** After a cluster had gone back to a backup, a restore from a later one brought deleted rows back with no word. Either the first restore had undone the deletion, or it was made since, in the revived source of a copy with another name.

**Cause.** Going back replaced a table's list of deletions. And a revived table counted only for its namesakes.

**Fix.** From level 4 a table keeps the last 256 deletions that a restore has undone, and they count for its versions from before that restore. A revived table's deletions count for its dropped copies.

**Cost.** A restore may name a deletion whose rows its backup never had.

**Test.** `TestADeletionThatARestoreUndidCountsForTheBackupsFromBeforeThat` and `TestADeletionInARevivedTableCountsForItsCopyOfAnotherName`.
