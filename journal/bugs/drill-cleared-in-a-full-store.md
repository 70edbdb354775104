# A drill that was cleared away in a full store still reached a real restore

**Found** by a model, testing real programs.

**How it showed.** A restore of a later backup took over the drill's revocations.

**Cause.** Deleting the drill's backup left its `complete`, which counted as a backup that knows of the drill.

**Fix.** A backup of which only that is left says nothing of its cluster.

**Cost.** None. It is listed as unfinished until it is deleted again.

**Test.** `TestADrillThatWasClearedAwayInAFullStoreIsLeftOutOfARestore`.
