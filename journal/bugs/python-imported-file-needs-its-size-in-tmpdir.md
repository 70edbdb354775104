# Python needed an imported file's size in `TMPDIR` and in memory

**Found** by a model, in a test of the real programs. One key of a sound file was refused where `TMPDIR` was small, and one of a 2.2 GB file took 2,300 MiB.

**Cause.** pyarrow's S3 client compares the store's checksum only with one answer that has the whole object, and that was read into a mapped file.

**Fix.** The client sums bytes as they arrive, and never reads them back. So they go to anonymous memory, whose pages are given back every 10 ms.

**Cost.** The whole read remains. Windows cannot give pages back, and holds the file in memory.

**Test.** `test_the_check_of_an_imported_file_needs_no_disk`.

**Since then** the package asks for the store's checksum itself, and sums the file in ranges. [That whole read is gone](python-stores-checksum-out-of-reach.md).
