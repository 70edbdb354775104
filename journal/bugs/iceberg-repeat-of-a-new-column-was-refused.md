# The late repeat of a new column was told that it had failed

**Found** by a model, as it put the Iceberg catalog behind a proxy.

**How it showed.** A request added a column, another added a second, and a copy of the first then heard "the schema was not changed".

**Cause.** A request carries the whole schema, so the copy looked like a drop of the second column.

**Fix.** It could be either, so the outcome is unknown if the schema has changed since the load and has all that the request names.

**Cost.** A drop of a column from a stale load is called unknown too. It changes nothing.

**Since level 5** this holds only in a table with blind appends. In any other, the repeat [fails its requirement](../iceberg-requirements.md).

**Test.** `test_a_late_repeat_of_a_new_column_is_not_told_that_it_failed`.
