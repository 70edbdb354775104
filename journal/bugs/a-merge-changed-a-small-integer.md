# A merge turned the uint8 200 into -56

**Found by** a model that tested the unchanged programs.

**How it showed.** A writer in Java stored a `UINT_8` of 200 as the 32 bits of -56. pyarrow, DuckDB and polars read 200. A merge that widened the column stored -56 for good, and one that did not wrote a maximum which hid a sound row of 250 from filters. `tamp scan` printed 4294967240, and a deletion missed the row.

**Cause.** Tamp took all 32 stored bits, where the other readers keep only as many as the type has.

**Fix.** The column reader, which every path shares, cuts integers of 8 and 16 bits to their width. A scan still takes a file's digest of the stored bits, so older files stay readable. A file whose recorded digest is of uncut bits cannot be merged, since the catalog would find that digest unaccounted for. It stays listed, and status says to replace its cell. `Describe` refuses such a file, so that no new one has that digest.

**Cost.** One more loop over the values of such columns. A file that an earlier release took with such a value in a sort column has keys of the uncut bits, so a scan may now call it bad. Python still reads it, and can replace its cell.

**Test.** `test_a_small_integer_keeps_the_value_of_its_low_bits` and `TestAFileWhoseDigestIsOfUncutIntegersIsScannedRightlyAndStaysUnmerged`.
