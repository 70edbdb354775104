# A table that a restore brought back passed for an earlier one

**Found by** a model that tested the unchanged programs.

**How it showed.** A cluster's restore revived a table, a user was erased from it, and it was dropped. A restore of its later namesake then brought the user back, with no word.

**Cause.** Tables of one name were ordered by their ids, and a rewind puts a lower id last.

**Fix.** From level 4 the rewind notes which namesake the table now follows. Restores and reports of erasure go by that.

**Cost.** A restore of the namesake also names the revived table's deletions from before.

**Test.** `TestADeletionInARevivedTableCountsForItsLaterNamesake`.
