# A merge made a column of a shared pandas index that had no null

**Found by** a model that tried to break recent fixes, on real processes.

**How it showed.** One of two frames had a further column, and no statistics for its index. After a merge the index was a column, and integer labels were text.

**Cause.** The [fix for rounded indexes](merge-spoilt-pandas-indexes.md) took a column that may have a null for one that has.

**Fix.** The merge reads such an index to see whether it has one.

**Test.** `test_an_index_with_no_null_and_no_statistics_stays_the_index`.
