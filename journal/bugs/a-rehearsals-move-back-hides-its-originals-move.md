# A rehearsal's move back hides its original's later move (open)

**Found by** a model that tested real processes. 5179be2 does the same.

**How it showed.** A rehearsed override moved away and back. The real cluster later moved and revoked an admin. A restore from the old store went ahead, and the admin worked.
Before the upgrade's finish that move back was refused, until [the notes of an override](a-rehearsed-override-was-allowed-back-into-the-real-store.md) were changed.

**Cause.** The rehearsal's note of arrival stays in the real store, with a number that is no lower than that of the original's note of leaving. No fix was tried.

**Test.** `TestKnownBugARehearsalsMoveBackHidesItsOriginalsMove`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
