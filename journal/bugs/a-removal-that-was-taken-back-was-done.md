# A removal that was taken back was called done

**Found by** a model. `tamp node remove` exited 0, which means that the folder can be deleted, while the member had the only replica of 16 shards.

**Cause.** It waited only for the seats to settle, as they also do after `tamp node add` has kept the member.

**Fix.** It fails unless every member that was leaving has been removed.

**Cost.** None.

**Test.** `TestARemovalThatWasTakenBackIsNotDone`.
