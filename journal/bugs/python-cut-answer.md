# After a cut connection, Python took another file's footer

**Found by** a model that cut connections to the store under load.

**How it showed.** A count was that of the partition read before, and a `replace` from a filtered read erased every row.

**Cause.** pyarrow's S3 client takes an answer that ends within its headers for whole, and returns its buffer unfilled.

**Fix.** The package reads into buffers that it has marked, and repeats a read that leaves the mark. The footer that pyarrow fetches must equal the checked one.

**Cost.** Each footer is fetched twice.

**Test.** `test_a_footer_is_never_another_files`, `test_a_read_that_fills_no_buffer_is_repeated`.
