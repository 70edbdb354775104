# An early release's import could offer another cluster's files for deletion

**Found by** a model that read the code.

**How it showed.** From reading: a table that imported before level 3 has no mark of borrowing, so `tamp unneeded` listed files that its source still used.

**Cause.** The rule by path ran only at an import.

**Fix.** In a shard that began before level 3, a table's list stops before any object that a Tamp cluster named, unless its first import came at level 4. An export of such a table only lends its files.

**Not built.** Marking the tables as they are converted would change how released logs replay, and would miss the clusters that have risen already.

**Cost.** Such objects stay, even if they were handed over, until the operator deletes them.

**Test.** `TestNoFileThatAnEarlyReleaseMayHaveBorrowedIsReleasable`.
