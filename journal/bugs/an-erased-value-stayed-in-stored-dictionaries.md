# An erased value stayed in the dictionaries of stored files

**Found by** a model that tested the unchanged programs.

**How it showed.** A deleted user's address was still among the categories of another tenant's live file, where pandas showed it.

**Cause.** Arrow's writers put all of a column's categories in each file, and a deletion left a file alone if it took none of its rows.

**Fix.** A deletion also rewrites a file in which any column has a category that no row has. Python no longer writes such entries.

That is not the whole cure for files that are already stored or are imported. A deletion does not open a file whose bounds rule its rows out. Only a rewrite of every file with categories would do, and none was tried.

**Cost.** A deletion also reads the columns of categories, in each file that has none of its rows.

**Test.** `TestADeletedValueLeavesTheDictionaryOfAFileThatHasNoRowWithIt`, and for what is left, `TestKnownBugADeletedRowsValueStaysInAnotherFilesDictionary`.
