# Python called a sound file damaged

**Found** by a model, in a test of the real programs. An old Rust writer gives 0 as a footer's total of rows. `tamp put` and `tamp verify` took the file, and Python refused its table.

**Cause.** The check of a footer against the listing went by that total, and Go goes by the row groups.

**Fix.** Python does too. Since pyarrow answers a count from the total, it gets a copy in which that is right.

**Test.** `test_a_footer_whose_total_of_rows_is_wrong_is_read`.
