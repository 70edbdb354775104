# A delete that a later row of the same put hid led to no purge

**Found** by a model, by reading, beside the same mistake in merges.

**Cause.** The put wrote only the last row of each key, so its file counted no tombstone, and the deleted value stayed in older files.

**Fix.** `RunWriter.HideDelete` leaves the file's count unset, which the planner reads as "may have some". `tamp put` and `WriteRun` call it.

**Test.** `cmd/tamp/testdata/import.txtar`.
