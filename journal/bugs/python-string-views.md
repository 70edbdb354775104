# A table with string views could not be filtered

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A newest-wins table failed as soon as a row was overwritten. The test of keys then showed that any filter on such a column fails.

**Cause.** pyarrow cannot filter or compare views.

**Fix.** Python reads such a file without its Arrow types, and a merge writes large strings.

**Cost.** Until it is merged, the file is copied to a temporary one for each dataset.

**Test.** `test_a_newest_wins_table_may_have_views`.
