# A cluster whose folders had been moved left no note of its store's move

**Found** by a model, in a test of real processes.

**How it showed.** The folders were copied for a real migration, and the store was then moved while one member was down. An override from that member's disk went back to the old store, and a credential that had been revoked since worked again.

**Cause.** An earlier fix stopped a copy from writing the note of a move, which had misled its original's override. But a migrated cluster counts as a copy too.

**Fix.** A copy writes [a note of its own](copy-returned-from-a-store-that-was-down.md). An override heeds that one if its disks know that they were copied, which an original's do not.

**Cost.** A rehearsal of an override may be refused for an earlier rehearsal's move.

**Limit.** A disk that has not run with a majority since it was copied has not logged that it is a copy, and passes for the original's.

**Test.** `TestAnOverrideFromBeforeAMigratedClustersMoveIsRefused`.
