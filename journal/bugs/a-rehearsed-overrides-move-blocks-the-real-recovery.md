# A rehearsed override's move blocks the real recovery

**Found** by a model, testing real programs.

**How it showed.** Two of three disks were lost. An override was rehearsed on a copy of the third, and moved to a copy of the bucket. The real restore, or override, was then refused as older than a move.

**Cause.** The rehearsal leaves `left-` in the real store. Only a running original [removes that](rehearsals-move-blocked-an-override.md).

**Still open.** The store gets the same writes from a real override that moves. Without the note, a restore from the store that it left would revive credentials and forget exports, which is worse than a refusal. So neither the note nor the restore's check was taken out. No code was tried.

**Test.** `TestKnownBugARehearsedOverridesMoveBlocksItsOriginalsRestore`, an expected failure.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
