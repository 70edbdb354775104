# A full store did not start after a power cut

**Found by** a model that tested the unchanged programs.

**How it showed.** Every start ended with "no space left on device", so nothing could be read or deleted. It took 3 of 14 cuts.

**Cause.** Replaying the journal needs room beside it.

**Fix.** A file of 4 MiB is kept, and given up when a replay finds the disk full. Without it the journal takes no object, and each write syncs for itself.

**Cost.** 4 MiB, and slower small writes on a disk that has no room for it. A replay that lacks more than that still fails, until room is made.

**Test.** `TestAReplayOnAFullDiskUsesTheJournalsReserve`, `TestAJournalWithNoReserveVouchesForNothing`.
