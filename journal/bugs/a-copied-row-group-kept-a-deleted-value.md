# A copied row group kept a deleted value

**Found by** a model that tested the unchanged programs.

**How it showed.** A deletion was called erased while two listed files had the name in their dictionaries.

**Cause.** pyarrow puts all of a column's categories in each row group. A merge copied the groups of one file into several, so some had a name and none of its rows. The catalog takes a merge's output to have no such value, so no deletion looked into them.

**Fix.** A merge copies another writer's row group only if its rows use every entry of its dictionaries of categories. A file that the last release has already merged in that way keeps its unused entries until a merge decodes those row groups.

**Cost.** Such columns are decoded once more, and a group with an unused entry is encoded again.

**Test.** `test_a_merge_copies_no_category_into_a_file_that_has_no_row_with_it`.
