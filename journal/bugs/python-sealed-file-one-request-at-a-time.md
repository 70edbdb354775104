# Python reads a sealed file one request at a time (open)

**Found** by a model, in a test of the real programs with 30 ms to the store. 20 of 41 columns of a 33 MB file took 3.5 s, against 0.45 s for the same file with no seal. One column of 8 files took 0.33 s against 0.13.

**Cause.** To [compare page headers](parquet-damaged-page-header.md), pyarrow reads a sealed file of over 1 MiB through a Python file, and it holds one lock across each seek and read. Each open also asks for the size.

**Not fixed.** The cost is kept, since the check prevents wrong rows. No code was tried. A Python file is not told which ranges will follow, so it could overlap them only by fetching columns that nobody asked for.

**Test.** `test_the_columns_of_a_sealed_file_are_fetched_at_once`, an expected failure.
