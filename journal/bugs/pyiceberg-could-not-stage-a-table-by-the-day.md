# pyiceberg could not stage a table by the day

**Found by** a model that tested the unchanged programs.

**How it showed.** `create_table_transaction` raised `ValueError` at its first append.

**Cause.** The staged metadata had five partition specs. pyiceberg takes the highest for the one that it has added.

**Fix.** A staged table has only its default spec.

**Cost.** None.

**Test.** `TestAStagedTableHasOnlyItsDefaultPartitionSpec`.
