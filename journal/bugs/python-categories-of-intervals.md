# A column from `pandas.cut` was refused with no cause

**Found** by a model, in a test of the real programs. The message was "file metadata is only available after writer close".

**Cause.** pyarrow cannot write categories of a nested type. Its writer then fails again as it collects the footer, which hid this and any other error of a write.

**Fix.** Such a column is refused by name, with the way out. The footer is read from the finished file.

**Cost.** One parse of each footer.

**Test.** `test_categories_that_parquet_cannot_store_are_refused_with_the_cause`.
