# An import took an sstable with deletes into an append-only table

**Found** by a model, in a test of the real programs. No scan of the table worked afterwards.

**Cause.** A file was inspected without the table's merge rule.

**Fix.** Its count of deletes now refuses it.

**Test.** `cmd/tamp/testdata/import.txtar`.
