# A deletion waits for a file that cannot be merged

**Found by** a model that tested the unchanged programs.

**How it showed.** A newest-wins table imported a file with a pandas index, and took an append. A deletion then never ended. The status advised replacing the cell, and the open deletion refused that. A file with only Parquet's older annotations of times [did the same for a while](a-deletion-waited-for-older-times.md).

**Cause.** In such a table a deletion merges all of a cell's runs, and no one file can be read as each of them was.

**Still open.** The status now gives the way out: cancel the deletion, replace the cell by the same rows, and delete again. Two cures were weighed. A deletion could convert the file unasked, but some readers would then see other values in the rows that stay. Or a replacement could commit during a deletion, but the deletion would have to take its files for older than itself, which needs a new rule in the catalog.

**Test.** `TestKnownBugADeletionWaitsForAFileThatCannotBeMerged`.
