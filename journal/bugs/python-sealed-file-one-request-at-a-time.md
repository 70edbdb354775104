# Python read a sealed file one request at a time

**Found** by a model, in a test of the real programs with 30 ms to the store. 20 of 41 columns of a 33 MB file took 3.5 s, against 0.45 s for the same file with no seal. One column of 8 files took 0.33 s against 0.13.

**Cause.** To [compare page headers](parquet-damaged-page-header.md), pyarrow reads a sealed file of over 1 MiB through a Python file, and it holds one lock across each seek and read. Each open also asks for the size.

**Fix.** A dataset notes which columns its scan reads. When pyarrow asks for a range, the file fetches its neighbours too, up to 15 ahead, joined as pyarrow joins them: those of the same row group, and with no filter up to 32 MiB of later ones. The object stays open, so its size is not asked again.

The same 20 columns then took 0.37 s.

**Cost.** A scan that is given up may have fetched that much in vain, and so may two scans of other columns that share a dataset.

**Tests.** `test_the_columns_of_a_sealed_file_are_fetched_at_once`, `test_nothing_is_fetched_ahead_that_the_scan_does_not_read`.

**Replaced.** That left out a fragment that is read by itself, and a union. With [the relay](python-polars-hangs-on-a-stream.md), pyarrow fetches ranges at once by itself, and nothing is foreseen (`test_the_columns_of_a_fragment_that_is_read_alone_are_fetched_at_once`).
