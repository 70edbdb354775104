# `table restore` forgot producers whose names begin with "restore "

**Found** by a model, in a test of the real programs. A replay then doubled rows.

**Cause.** Every such name was taken for an earlier restore's own.

**Fix.** Only a name with a backup's id and a table's id after that word is.

**Test.** `cmd/tamp/testdata/restore-table.txtar`.
