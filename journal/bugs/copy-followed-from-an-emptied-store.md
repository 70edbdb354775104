# A copy followed its original from a store that had been emptied

**Found** by a model, in a test of real processes.

**How it showed.** The original moved, and its old bucket was emptied. A rehearsal on earlier copies of the folders was given the new address, and deleted the original's live files there.

**Cause.** A copy may not move to a store whose stamps are later than those of its present one. A present store with no stamps passed that check.

**Fix.** Any stamp is later than none.

**Cost.** A cluster whose folders were copied, and whose old bucket is empty, needs `--accept-store` before it moves.

**Test.** `TestACopyDoesNotFollowItsOriginalFromAStoreThatWasEmptied`.
