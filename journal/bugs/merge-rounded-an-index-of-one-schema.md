# A merge rounded the pandas index of files with one schema

**Found by** a model that tried to break recent fixes, on real processes.

**How it showed.** Two frames had the same columns and an `Int64` index, and one had a null. pandas read three distinct ids of their merge as one float. So it did if the exact file had no statistics.

**Cause.** Files of one schema share its traits, so one file's null hid that another had none. And a file without statistics was taken to have a null.

**Fix.** A leaf also records that some file has no null in it. An index of integers is read to find out, unless its statistics show that it has none. That costs one more read of that column. The index then becomes a column, as [it does for other schemas](merge-spoilt-pandas-indexes.md).

**Test.** `test_an_index_is_not_rounded_beside_a_null_in_a_file_of_the_same_schema`.

**A cost that a later test found.** The values' size is not looked at, so an index of small integers beside a null becomes a column too, though nothing would have been rounded. 5179be2 kept that index.
