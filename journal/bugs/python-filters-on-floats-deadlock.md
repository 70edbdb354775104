# Eight scans with a filter on floats hung

**Found** by a model, in a test of the real programs. The last release hangs too.

**Cause.** To keep bounds from hiding NaN, one scan filtered the rows of another. The outer one waited on one of pyarrow's eight threads for reading, which the inner one needs.

**Fix.** There is one scan. Its filter is joined with two tests of a random number, which change no row's outcome, and which no bounds can settle.

**Cost.** Two random numbers for each row.

**Test.** `test_many_scans_at_once_filter_floats`.

**What did not work.** Dropping the guard, now that files with a hidden NaN are copied: pyarrow's `isin([0.0])` skips a row group whose bounds are -0.0 and 0.0.
