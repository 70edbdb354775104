# One put, name or path made a published table unreadable

**Found** by a model, in a test of the real programs.

**How it showed.** Trino failed on LZ4, Brotli and split streams, and polars on deltas of fixed bytes. No engine could load a table with `http.status` beside a struct `http` with `status`. pyiceberg failed on an imported path with `#`.

**Cause.** What may enter a published table was judged by its columns' types alone.

**Fix.** Writers and merges of a published table keep to codecs and encodings that all engines read, and publishing rewrites other files, and those with `#`, `?` or `%` in their paths. Names that clash are refused, unless the table was published with some already.

**Cost.** Such columns are stored with Snappy, or plainly.

**Test.** `TestAPublishedTableGetsOnlyCodecsAndEncodingsThatAllEnginesRead`, `TestNamesThatEnginesCannotTellApartAreNotPublished`, `test_a_file_whose_path_is_no_uri_is_rewritten`.
