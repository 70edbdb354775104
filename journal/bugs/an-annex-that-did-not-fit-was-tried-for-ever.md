# An annex that did not fit was tried for ever

**Found by** a model, on real processes with small disks.

**How it showed.** In an outage of the store a node's disk filled, and the node did not recover when the store was back.

**Cause.** An annex with all that the store lacks is written beside the last one. A snapshot that finds the disk full was repeated with the same frozen annex, and no later one could begin.

**Fix.** Such a snapshot is given up after a second, and the state is frozen again. Once the store has caught up, its annex is small. The cost is one freeze a second while the disk is full.

**Test.** `TestAnAnnexThatDoesNotFitGivesWayToALaterOne`.
