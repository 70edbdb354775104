# A filter failed on a column that had been half floats

**Found** by a model, in a test of the real programs. `tamp scan --where` called a sound file a bad input.

**Cause.** A scan tests each file's stored type, and a half float had no form to compare.

**Fix.** `comparedType` reads it as a float.

**Cost.** None.

**Test.** `test_a_filter_reads_a_half_float_that_was_widened`.
