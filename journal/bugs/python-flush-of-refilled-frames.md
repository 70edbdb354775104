# A flush of a generator stored its last part's values everywhere

**Found** by a model, in a test of the real programs. A generator refilled one frame for each table, and every table got the last values.

**Cause.** `flush` kept an Arrow view of each part's memory, and read it only after the generator had ended.

**Fix.** Unless it is given a list or a tuple, `flush` copies each part's rows, partitions and windows before it asks for the next. Keeping the frame alive would have served pandas, but not NumPy.

**Cost.** One copy of the rows.

**Test.** `test_each_part_of_a_flush_keeps_the_values_that_it_was_given`.
