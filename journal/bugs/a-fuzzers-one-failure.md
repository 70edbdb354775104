# A fuzzer of Parquet tables failed once, with no message (not traced)

**Found by** a model, whose script compared generated tables with a model of their rows. Neither the seed nor the output was kept.

**Repeated** on 506 fresh seeds, 380 of them with files from polars and DuckDB among the writes. None gave another answer than the model's. Seventeen timed out waiting for a merge,
each at the documented refusal to put [a null beside large nested integers](../../format/parquet/README.md#large-integers-in-nested-columns). That happens in one seed of 30, so it is the likeliest cause.
The script prints a line for each difference that it finds, so a failure with no message was probably no wrong answer.

**Repeated again** on 278 seeds. All differences but one were in ranges with `min_key`, which now leave out null keys by design. With that in the model, 72 of those seeds gave only that one:
polars, reading a merged file by itself, panicked at a filter on `time32`. It does so on pyarrow's own files too, if the column has a dictionary.

**Test.** None shows it. `test_a_table_is_its_list_of_rows` makes the same kind of comparison.
