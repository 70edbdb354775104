# A backup was judged in a store that had been left

**Found by** a model, in seed 303001319 of `TestDisasters`.

**How it showed.** A backup ran during a move with `--allow-missing`, and became complete though the new store lacked its links. It then counted towards those that are kept.

**Cause.** Its links were looked for in the store that the cluster had when that round began.

**Fix.** The answer counts only if the cluster still has that store.

**Cost.** None.

**Test.** `TestABackupIsNotCompletedByWhatAStoreHadThatHasSinceBeenLeft`.
