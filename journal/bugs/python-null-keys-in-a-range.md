# Python's min_key returned null keys

**Found** by a model, in a test of the real programs. `tamp scan` and `delete-rows` left them out, so a deleted range still had rows.

**Cause.** Python went by the sort order, where nulls come last, and Go by comparison.

**Fix.** A null in the first sort column is in no range in Python either. Later columns keep the sort order, so that paging by tuples loses no row.

**Cost.** A program that pages by `min_key` must ask for null keys by `where`.

**Test.** `test_a_null_is_in_no_range_of_keys`. `test_a_merge_changes_no_value` had asserted the old answer.
