# A rehearsed override is allowed into its original's new store (open)

**Found by** a model that tested real processes. 5179be2 does the same.

**How it showed.** The original moved to a bucket that was copied before the rehearsal left, and stopped. The rehearsal was given that address with `--allow-missing`, and deleted 4 of 4 live files.

**Cause.** After an override, that flag looks only for the notes of the cluster's own leaving. The original's note of arrival and its later stamps are not looked at.

**Weighed and not tried.** Refusing a store that has those. A real override from a disk that missed a move meets the same ones, and must be able to follow the move.

**Test.** `TestKnownBugAnOverrideIsAllowedIntoTheStoreThatItsOriginalMovedTo`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
