# An append of over 2 GiB of text was refused in either type

**Found** by a model, in a test of the real programs.

**Cause.** The sort joined a column's chunks, whose offsets then overflowed. A slice of large strings kept its offsets, so its cast failed too.

**Fix.** Such a column is sorted with long offsets, and each piece is copied before its cast.

**Cost.** One more copy of such a column.

**Test.** `test_over_2_gib_of_text_can_be_sorted_and_converted`.
