# A second import doubled an overwritten partition

**Found by** a model that tested the unchanged programs.

**How it showed.** A writer replaced a partition's file by one of a new name between two imports. The table then had 250 rows, and the folder 150.

**Cause.** The table keeps its copy of the old file, and nothing asked whether the original had left the folder.

**Fix.** An import lists the table's earlier copies. It refuses a new file that may share keys with one whose original has left the same folder, unless `--originals-deleted` is given. The manual advises deleting originals, so refusing whenever one is gone would have stopped that. If the keys lie apart, no row can double, and the import only names the original. A copy that was merged and then released leaves no trace.

**Cost.** One more listing, and a read of the sort columns of each such copy.

**Test.** `test_an_overwritten_partition_is_not_doubled` and `test_originals_that_were_deleted_change_nothing`.
