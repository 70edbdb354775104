# pyiceberg's IN missed a row group of zeros

**Found by** a model, with pyiceberg 0.11. `v in (0.0, 7.0)` missed a file whose floats were all 0.0, and found its rows after a merge.

**Cause.** Parquet asks for the bounds -0 and +0. pyarrow takes equal bounds for the constant -0, which is not in the set, and skips the row group. Plain Parquet files show it too.

**Fix.** In a published table, merges and Python's writer leave out such a chunk's statistics, and any other such file gets a stand-in. This was first dropped together with [an attempt for large tables](../stand-ins.md#large-tables), whose hang had nothing to do with it.

**Cost.** Engines cannot skip such a chunk by its statistics.

**Test.** `test_pyicebergs_in_finds_a_file_of_zeros`.

## Infinities of 32 bits

By pyiceberg's source, binding turns `v == inf` into a constant false from the column's type alone. So no manifest, plan or stand-in can mend it.
Two ways remain, and neither was built: to show each `float` as a `double`, which changes what `v == 0.1` finds, or to refuse infinities in published tables.
