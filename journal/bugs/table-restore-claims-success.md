# `table restore` restored nothing, and said that it had

**Found** by a model, in a test of the real programs. The table had been restored from the same backup before, and damaged since. The command printed the backup's figures.

**Cause.** The restorer's sequence stays for ever, and was taken for proof that the restore had just ended.

**Fix.** A repeat succeeds only if the table's listing still equals the backup's, its merging is paused and it has no retention. Otherwise the name is taken.

**Test.** `cmd/tamp/testdata/restore-table.txtar`.
