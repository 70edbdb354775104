# A NumPy time in steps deleted other rows

**Found by** a model. A `datetime64[300s]` in a predicate or key was read as a time in 1970, so `>=` deleted every row. No release had this.

**Cause.** pyarrow ignores the factor of a unit. Columns were cured of that, but single values went straight to pyarrow.

**Fix.** Both go through `for_arrow`.

**Test.** `test_a_numpy_time_in_steps_means_that_time`.
