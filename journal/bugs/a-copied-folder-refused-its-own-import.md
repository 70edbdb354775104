# After a copy of the store, a folder's import could not be repeated

**Found by** a model that read the code. A test with the real programs then showed it.

**Cause.** `tamp import --prefix` records a Parquet file's checksum only if the store has no CRC of it. Once a copy had one, the repeat gave no checksum, and was refused as having other details.

**Fix.** A file that is imported with other details is summed, whatever the store has. One whose bytes have changed is still refused.

**Cost.** One dry run for each file, unless the table is new.

**Test.** `test_an_import_can_be_repeated_after_a_copy_with_another_kind_of_checksum`.
