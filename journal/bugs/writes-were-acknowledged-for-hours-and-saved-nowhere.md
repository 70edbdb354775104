# Writes were acknowledged for hours, and saved nowhere

**Found by** a model that tested the unchanged programs.

**How it showed.** With the coordinators' keys expired, workers renewed the store lease, and commits went on. The loss of every disk then lost them all. The same held for keys that could list and not write. Past 16 MiB of ingests or 4,096 other changes, not even a salvage from surviving disks knew of them.

**Cause.** The store lease asks only whether the store is still the cluster's own, and not whether anything reaches it.

**Fix.** [A bound on what is unsaved](../bounding-what-is-unsaved.md).

**Test.** `TestWritesWaitOnceUnsavedChangesAreTwoLeasesOld`, `TestNoRestartStartsTheAgeOfUnsavedChangesAfresh`, `TestNoIngestIsAcknowledgedThatASalvageWouldLack`, and in the simulator `TestNoRowIsAcknowledgedTwoLeasesAfterSavingHasStopped`.

**Cost.** Availability: writers wait from 60 s after saving stops, where they used to go on.
