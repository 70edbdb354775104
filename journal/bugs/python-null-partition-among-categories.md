# A null among categories sent rows to the partition ""

**Found** by a model, in a test of the real programs, with a dictionary array as `partition=`.

**Cause.** Nulls were counted among its indices, and not among its values.

**Fix.** They are counted after it is decoded, so the append is refused. It costs nothing more.

**Test.** `test_a_null_among_the_categories_of_partitions_is_refused`.
