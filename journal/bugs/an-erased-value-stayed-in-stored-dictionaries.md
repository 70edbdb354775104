# An erased value stayed in the dictionaries of stored files

**Found by** a model that tested the unchanged programs.

**How it showed.** A deleted user's address was still among the categories of another tenant's live file, where pandas showed it.

**Cause.** Arrow's writers put all of a column's categories in each file, and a deletion left a file alone if it took none of its rows.

**Fix.** A deletion also rewrites a file in which any column has a category that no row has. Python no longer writes such entries.

That left the files whose bounds rule the rows out, which no deletion opened. So the leader now gives a job to each file that no deletion has read yet, if the table has categories, or has text and the file was imported.

**Still open.** Ordered categories are part of the column's type. A deletion has no fence outside its cells, so it opens no file there. And nothing tells a file that an older worker has read for a deletion from a clean one.

**Cost.** In such a table a deletion reads every file that was written or imported since the last, and its forecast counts those. It waits if one of them is quarantined.

**Tests.** `TestADeletedValueLeavesTheDictionaryOfAFileThatHasNoRowWithIt`, `test_a_deleted_value_leaves_the_categories_of_a_file_that_cannot_have_its_row`, `test_known_bug_a_deleted_value_stays_among_ordered_categories`.
