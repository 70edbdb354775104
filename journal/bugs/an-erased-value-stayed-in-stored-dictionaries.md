# An erased value stayed in the dictionaries of stored files

**Found by** a model that tested the unchanged programs.

**How it showed.** A deleted user's address was still among the categories of another tenant's live file, where pandas showed it.

**Cause.** Arrow's writers put all of a column's categories in each file, and a deletion left a file alone if it took none of its rows.

**Fix.** A deletion also rewrites a file in which any column has a category that no row has. Python no longer writes such entries.

That left the files whose bounds rule the rows out, which no deletion opened. So the leader now gives a job to each file that no deletion has read yet, if the table has categories, or has text and the file was imported.

Three gaps were left, which level 4 closes.

| Gap | Fix | Test |
| --- | --- | --- |
| A deletion of some cells opened no file of the others. | It is fenced in every cell. Outside its own, its jobs get a filter that takes no row. | `test_a_deleted_value_leaves_the_categories_of_other_cells` |
| A file that an older worker had read passed for clean. | A table notes its first deletion that sweeps, and trusts no earlier one. Such jobs need the capability `parquet+sweep`. | `TestASweepTrustsNoEarlierWorker` |
| Ordered categories stay, and the deletion was called erased. | It stays done, and says what is kept. After the column is dropped, a deletion rewrites every file that has it, and is erased. | `test_a_deletion_says_that_ordered_categories_stay_until_they_are_dropped` |

Taking one value out of ordered categories was rejected. They are the column's type, so every writer's next append would be refused, and files of both types could not be read together meanwhile.
Saying so only if the deletion tests that column was rejected too: a deletion by id leaves the name just the same.

A model then found two more: the copies in a restored table did not count as imported, and a file with no Arrow schema did not count as having categories
(`test_a_deleted_value_leaves_the_categories_of_a_restored_import`, `test_a_deleted_value_leaves_a_dictionary_that_no_arrow_schema_tells_of`).

It also found categories that the third release's writers had left in a column of plain text. So the rule was turned round: in a table with text, every file is suspect unless a merge wrote it or it has bounds
(`TestASweepOfPlainTextReadsEachFileThatMayNotHaveBeenConverted`).

A model showed that this went too far. Files have no bounds in a table with no times, so a deletion of one row ran 30 jobs, and waited for a missing file of another partition.
The [mark of a converted file](minus-one-passed-for-an-unsigned-number.md) is part of its bounds, so such files are now spared (`test_a_deletion_opens_no_converted_file_of_another_cell`). The deletion still needs a worker of this release.

**Cost.** In such a table a deletion reads every file that was written or imported since the last, in any cell, and its forecast counts those. It waits if one of them is quarantined, and for a worker of this release.
A table with ordered categories never calls a deletion erased, even if they are harmless, such as the levels of a log.

**Other tests.** `TestADeletedValueLeavesTheDictionaryOfAFileThatHasNoRowWithIt`, `test_a_deleted_value_leaves_the_categories_of_a_file_that_cannot_have_its_row`.
