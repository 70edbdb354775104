# A Go writer read every file of a new Parquet table for its columns

**Found by** [the fleet's burst of small files](../four-times-the-burst.md), where it ended one machine's writing.

**How it showed.** `parquet.Upload` failed with "the table declares no columns", because a file that it had listed was merged and deleted before it read the footer.

**Cause.** The writer remembered the table from before its first commit, when it had no columns. It then looked for columns in every file, once for each upload of a flush, although the listing itself said that they were declared by now.

**Fix.** If the listing's table declares columns, no file is read. The commit merges the writer's columns with them, as after any race of two first writers.

**Test.** `TestNoFileIsReadForColumnsThatAnotherWriterHasDeclared`.
