# A disk with no free block took no claim

**Found by** a model that tested the unchanged programs.

**How it showed.** Another program kept the disk of `tamp store` completely full. After a rolling restart of the coordinators, a dropped table's files were never deleted. The new leaders' claims failed with "Existing Object is a directory".

**Cause.** A claim is an empty object. Those are files, which get nothing of the database's reserve, and a file needs a block for its folder or its attributes.

**Fix.** If versitygw cannot make the file, the front puts the object in the database. Otherwise it stays a file, so that clearing the visible files still removes it. A tombstone names an object by its place, which an empty one would share with the next. So an empty object ends its frame, and the format is unchanged.

**Cost.** Each such object has a sync of its own. The sixth release reads them, but does not end the frame if it moves one. After going back to it with such an object in the database, the delete of its neighbour could take it instead. With `--plain-files` there is no database, and the bug remains.

**Test.** `TestAnEmptyObjectGoesToTheDatabaseOnlyIfItsFileCannotBeMade` and `TestEmptyObjectsAreDeletedAndMovedOneByOne`.
