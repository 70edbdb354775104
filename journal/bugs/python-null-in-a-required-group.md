# An append made up values for a required struct or list

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** `None` in such a column was read back as zeros, or as an empty list.

**Cause.** pyarrow's writer checks only leaves.

**Fix.** The append is refused.

**Cost.** None.

**Test.** `test_a_null_in_a_required_group_is_refused`.
