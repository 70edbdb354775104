# At level 1 a copy that loaded a snapshot took its original's acceptance

**Found** by a model, by reading. Its script of real processes never made the copy load such a snapshot, but a test of the chores did.

**How it showed.** The folders were copied while an acceptance was unfinished, before `tamp upgrade finish`. The copy stopped as it should. After a restart from a snapshot it deleted its original's live files.

**Cause.** Level 1 cannot save that the acceptance came before the cold start, so only a replica that had applied that entry knew.

**Fix.** A replica that loads a snapshot of level 1, of a shard that is in trouble and has had a cold start, takes the saved acceptance for ended. No entry's outcome depends on that.

**Cost.** At level 1, an operator may be asked again for an acceptance that a restart interrupted.

**Still open.** A copy whose own upgrade is then finished, with no cold start after that, saves snapshots of level 2 that lack the fact too. The entry that raises the level cannot save it, since replicas differ in what they know. Ending every waiting acceptance at that entry might do, and was not built. `TestACopyThatFinishesItsUpgradeInheritsNoAcceptance` shows it.

**Test.** `TestAtLevel1ACopyThatLoadsASnapshotInheritsNoAcceptance`.
