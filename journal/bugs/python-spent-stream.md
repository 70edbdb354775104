# Python confirmed a spent stream as an empty batch

**Found** by a model, in a test of the real programs, with the `RecordBatchReader` that DuckDB's `.arrow()` returns. A repeated `append` was confirmed with no rows, and a repeated `replace` erased its cell.
A `flush` of several queries on one connection kept only the last one's rows, since DuckDB ends the earlier streams in silence.

**Cause.** Anything that Arrow can make a table of was taken, and an empty batch is allowed with a producer or in a `replace`.

**Fix.** Rows that have no length of their own are refused if they turn out to be none. And `flush` reads each append before it takes the next from its iterable, as the last release did.

**Cost.** A stream that is truly empty must be passed as a table.

**Tests.** `test_a_stream_that_is_spent_is_not_taken_for_no_rows`, `test_a_flush_reads_each_stream_before_it_asks_for_the_next`.

**Not chosen.** Refusing every stream would stop loaders that work.

**A second try.** A model then erased a cell with a relation of DuckDB's over a spent stream, which has a length. No rows are now taken only from a kind that holds its rows: Arrow's, a frame, a dict or a list (`test_a_query_of_a_spent_stream_is_not_taken_for_no_rows`).
