# A copy that had moved at level 1 could go back with `--allow-missing`

**Found** by a model, in a test of real processes.

**How it showed.** A rehearsal moved to its own bucket before `tamp upgrade finish`. With that flag it then moved back, and took its original's store for its own.

**Cause.** Only level 2 [says in the settings](copys-move-was-known-only-to-stores.md) that a copy has moved, and a move with that flag read no note in either store.

**Fix.** If the settings describe no move, such a move looks for the note of a copy's arrival in the present store, and for that of its leaving in the next. Either refuses it. A rehearsed override leaves both notes too.

**Cost.** Two listings, of up to 2 s each.

**Limit.** Level 1 can store nothing more. The move goes ahead if the copy's own store has lost its note or is down, and the next store too shows no note of the latest change. Refusing that would strand a real cluster whose store is lost. `TestKnownBugAtLevel1ACopyThatLosesItsStoreReturnsThroughAThird` shows it.

**Test.** `TestAtLevel1ACopyIsNotAllowedBackWithFilesMissing`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
