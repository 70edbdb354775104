# Garbage crawled when a backup of dropped rows ended

**Found** by a model.

**How it showed.** It went at 80 files a second, where the same garbage with no drop went at 15,000.

**Cause.** Each removal had its own list of all later kept files of the table, and was charged for it. So a round had a few dozen removals, and every round listed all those files again.

**Fix.** Removals share one sorted list of a backup's files, which a round goes through once. A reading is remembered for ten minutes, for the removals that were waiting by then.

**Test.** `TestGarbageGoesInLinearTimeWhenABackupOfDroppedRowsEnds`.

**Cost.** About 40 bytes of memory for each file that was read, while garbage is due. Each round of 8,000 files still sorts the backup's kept files.
