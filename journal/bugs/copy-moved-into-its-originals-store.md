# A copy moved back into its original's store, or followed it to a new one

**Found** by a model, testing real programs.

**How it showed.** A rehearsal tried a move of the store and the way back. Another was given the address to which its original had moved. Each deleted the original's live files, though nobody had accepted a store.

**Cause.** Any move to [a store that is shown to be another](move-released-a-copy.md) ended a copy's wait for good.

**Fix.** Such a move leaves the note `copy` in the new store. While that is there, a further move is refused; `--accept-store` removes it. A copy is also refused a store whose stamps are later than those in its present one.

**Cost.** A cluster whose folders and bucket were really moved is asked once, at its next move.

**Tests.** `TestACopyThatHasMovedDoesNotReturnToItsOriginalsStore`, `TestACopyDoesNotFollowItsOriginalToAnotherStore`.
