# Python confirmed a spent stream as an empty batch

**Found** by a model, in a test of the real programs, with the `RecordBatchReader` that DuckDB's `.arrow()` returns. A repeated `append` was confirmed with no rows, and a repeated `replace` erased its cell.
A `flush` of several queries on one connection kept only the last one's rows, since DuckDB ends the earlier streams in silence.

**Cause.** Anything that Arrow can make a table of was taken, and an empty batch is allowed with a producer or in a `replace`.

**Fix.** Rows that have no length of their own are refused if they turn out to be none.

**Cost.** A stream that is truly empty must be passed as a table.

**Test.** `test_a_stream_that_is_spent_is_not_taken_for_no_rows`.

**Not chosen.** Refusing every stream would stop loaders that work.
