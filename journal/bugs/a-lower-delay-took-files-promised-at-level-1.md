# A lower delete delay took files that were promised at level 1

**Found by** a model that tried to break [an earlier fix](files-went-before-safe-until.md) on real processes.

**How it showed.** A follower was promised 10 minutes, the upgrade was finished, and the delay was lowered. A file was gone after 3 s.

**Cause.** Level 1 keeps no record of its readers, and the rise to level 2 took that to mean that there were none.

**Fix.** The rise counts as a reader that is told the delay. Level 1 must apply a change at once, so a node refuses to lower the delay there.

**Cost.** An operator must finish the upgrade before lowering the delay, and the old one then lasts until it has passed once since the finish.

**Tests.** `TestALowerDeleteDelayWaitsForEveryReaderThatWasToldTheOldOne`, `TestTheDeleteDelayIsNotLoweredAtLevel1`.
