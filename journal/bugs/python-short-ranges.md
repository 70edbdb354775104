# Behind a gateway that shortens ranges, Python read wrong values

**Found** by a model, by reading, and then shown against a fake gateway. The last values of a column were whatever the buffer had held.

**Cause.** pyarrow's S3 client reports every range as whole. A page's checksum shows the loss, but many writers give none. The package's own reads missed a loss of under 32 bytes.

**Fix.** Before pyarrow gets a file of over 1 MiB with no seal, the package reads a range as long as the longest that pyarrow can ask for, unless one that long has come whole before. Its own reads mark the buffer's last byte, with another mark at each try.

**Cost.** For each client, a read of 32 MiB or of the largest column chunk, or of the file if that is less. One read in 256 is made twice.

**Tests.** `test_a_store_that_shortens_ranges_gives_no_wrong_rows`, `test_a_read_is_whole_whatever_its_last_byte`.

**Since then.** [Every read is checked](python-damage-after-the-check.md), so the trial of a long range is gone, and a gateway that shortens only now and then is covered.
