# A union that was made by hand forgot a long filter

**Found by** a model that tested the fix for shorter ones.

**How it showed.** `UnionDataset` of a snapshot with `where="v IN (...)"` of 50 values gave rows that were not among them, if its scan filtered `v` too.

**Cause.** pyarrow drops a child's filter. A dataset has a missing file for each kind of row that its filter leaves out, so that such a scan fails. It had only the first 32, and none for bytes of a fixed length.

**Fix.** If those files cannot cover every kind, the dataset gets one that no filter leaves out, and its own methods scan the dataset that it was made from.

**Cost.** A join, or `Scanner.from_dataset`, calls none of those methods. It takes the filtered rows of such a dataset into memory first.

**Test.** `test_pyarrows_union_cannot_forget_a_where_by_filtering_the_same_column`.
