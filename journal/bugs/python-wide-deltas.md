# Python could not read DuckDB's version 2 files

**Found** by a model, in a test of the real programs. `tamp put` took a file with hashes of 32 bits, and every read of its table from Python failed until a merge.

**Cause.** DuckDB takes the deltas of 32-bit integers in 64 bits. pyarrow refuses such a delta, with either of two errors.

**Fix.** If a chunk's bounds allow such deltas and pyarrow fails on it, the package reads it as 64-bit integers, whose encoding is the same, and writes a local copy.

**Cost.** Such a file is copied for each dataset, until it is merged.

**Test.** `test_a_file_with_wide_deltas_is_read`.

**Not chosen.** A refusal would stop writers whose readers are DuckDB and polars, and would leave the files that tables already have.
