# A cluster that was cut off served beside its successor

**Found by** a model, on the real programs. The coordinators were paused, so a restore took them for dead. They resumed with no way to the store. They then acknowledged a write that no table of the restored cluster had, and listed a value that the restored cluster had overwritten. That lasted for as long as they were cut off.

**Cause.** To the old cluster this looked like an outage of the store, in which it had promised to go on.

**Options.** Asking the old members [had been done](a-recovery-beside-a-cluster-that-was-cut-off.md), and fails if they are paused. Acknowledging only what the store has would put a request to the store into every commit. A lease costs a wait in each recovery.

**Fix.** [The store lease](../the-store-lease.md), from level 5. A cluster that knows that it has lost also no longer answers a repeated commit with "already committed", since its successor may lack that commit.

**Cost.** A recovery takes 30 s longer, and listings stop in a long outage of the store.

**Tests.** `TestAClusterThatIsCutOffHasStoppedBeforeItsSuccessorServes`, `TestAPausedClusterThatResumesWithoutItsStoreServesNothingBesideItsSuccessor`, and a rule of the simulator, which `TestAStoreLeaseThatNeverEndsIsCaught` shows to work.
