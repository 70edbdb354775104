# A copy went back to its original's store from one that was down

**Found** by a model, in a test of real processes.

**How it showed.** A rehearsal on copied folders moved to its own bucket. That store was shut down, and the rehearsal was given the old address again. It merged and deleted its original's live files.

**Cause.** The only note that it was a copy lay in the store that was down. A move with `--allow-missing` left none at all.

**Fix.** A copy also leaves a note in the store that it leaves, named by the move. A move into a store with the note of the cluster's latest move is refused until `--accept-store`.

**Cost.** One write after a copy's move, and one listing in each look of a move.

**Limit.** The note is written just after the move is decided, so a crash or a fault of the old store between the two leaves none. At level 2 [the settings record it too](copys-move-was-known-only-to-stores.md).

**Test.** `TestACopyDoesNotReturnToItsOriginalsStoreFromOneThatIsDown`.
