# At level 1 a copy that loaded a snapshot took its original's acceptance

**Found** by a model, by reading. Its script of real processes never made the copy load such a snapshot, but a test of the chores did.

**How it showed.** The folders were copied while an acceptance was unfinished, before `tamp upgrade finish`. The copy stopped as it should. After a restart from a snapshot it deleted its original's live files.

**Cause.** Level 1 cannot save that the acceptance came before the cold start, so only a replica that had applied that entry knew.

**Fix.** A replica that loads a snapshot of level 1, of a shard that is in trouble and has had a cold start, takes the saved acceptance for ended. No entry's outcome depends on that.

**Cost.** At level 1, an operator may be asked again for an acceptance that a restart interrupted.

**A second part.** A copy whose own upgrade was then finished saved snapshots of level 2 that lacked the fact too. The entry that raises the level cannot save it, since replicas differ in what they know.
So in a shard that has ever had a cold start, that entry ends any acceptance that still waits. An operator who accepts a store just before `tamp upgrade finish` may be asked again.

**Tests.** `TestAtLevel1ACopyThatLoadsASnapshotInheritsNoAcceptance` and `TestACopyThatFinishesItsUpgradeInheritsNoAcceptance`.
