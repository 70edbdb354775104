# A second import doubled an overwritten partition

**Found by** a model that tested the unchanged programs.

**How it showed.** A writer replaced a partition's file by one of a new name between two imports. The table then had 250 rows, and the folder 150.

**Cause.** The table keeps its copy of the old file, and nothing asked whether the original had left the folder.

**Fix.** An import lists the table's earlier copies. It refuses a new file that may share keys with one whose original has left the same folder, unless `--originals-deleted` is given. The manual advises deleting originals, so refusing whenever one is gone would have stopped that. If the keys lie apart, no row can double, and the import only names the original.

Two kinds of overwrite passed that check, and only the rows can show them:

- `batch=1` gave way to `batch=2`. To refuse whenever keys overlap would stop every table that is sorted by host once an old day's originals are deleted. To refuse at one equal row would do so for rows with few distinct values. So the import refuses if the new files have over half of the old copy's first 256 distinct rows, leaving out the columns of the paths.
- The old file had been merged, and the table had no copy of it: it was imported in place, or its copy was released. The cell then has more rows than the folder's imported files. In such a cell of an append-only table, the import refuses a new file that repeats any merged row. Past a million new rows in a cell, it compares about a million, chosen by their hashes.

**Cost.** One more listing, and a read of the sort columns of each such copy. Once originals are gone, a repeat also reads the start of each one's copy, decodes every row of the new files, and decodes the merged files that share keys with them. `--originals-deleted` skips all that.

**Test.** `test_an_overwritten_partition_is_not_doubled`, `test_a_partition_that_was_overwritten_in_another_folder_is_not_doubled`, `test_a_merged_file_that_was_imported_in_place_and_then_overwritten_is_not_doubled` and `test_originals_that_were_deleted_change_nothing`.

## What is left

A replacement whose values all differ is still added, if it is in another partition or the old file has left no copy. Take `batch=1` with the prices 10 and 20 for two products, and `batch=2` with 11 and 21. Rename `batch` to `hour`, and the same bytes are two hours of which the first was deleted as the manual advises. No rule can take one and refuse the other.
