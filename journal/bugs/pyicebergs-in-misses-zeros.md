# pyiceberg's IN misses a row group of zeros (open)

**Found by** a model, with pyiceberg 0.11. `v in (0.0, 7.0)` missed a file whose floats were all 0.0, and found its rows after a merge.

**Cause.** Parquet asks for the bounds -0 and +0. pyarrow takes equal bounds for the constant -0, which is not in the set, and skips the row group. Plain Parquet files show it too.

**Attempt.** Outputs of published tables left out such a chunk's statistics, and other such files got stand-ins. Its runs with real engines timed out, with [those for large tables](../stand-ins.md#an-attempt-for-large-tables), so it was left out unproven.

**Test.** `test_known_bug_pyicebergs_in_misses_a_file_of_zeros` is expected to fail.

## Infinities of 32 bits

By pyiceberg's source, binding turns `v == inf` into a constant false from the column's type alone. So no manifest, plan or stand-in can mend it.
Two ways remain, and neither was built: to show each `float` as a `double`, which changes what `v == 0.1` finds, or to refuse infinities in published tables.
