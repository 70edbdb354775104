# A damaged footer was read as nulls, or as no rows

**Found by** a model that flipped bits in a real store.

**How it showed.** One bit in a column's name made all its values null in Python. One in a bound hid a key.

**Cause.** Parquet has no checksum of its footer or indexes, many writers have none of pages, and a partial read skipped the file's own.

**Fix.** Merges and appends seal their indexes and footer with a checksum. Python and `tamp scan --key` check that, and compare any other file whole with the catalog's checksum.

**Cost.** `dataset()` fetches each file's end, or all of a file of up to 1 MiB. A larger one with no seal is read whole: once for each client if its pages have checksums, and otherwise, as by `tamp scan --key`, each time.

**Test.** `test_a_flipped_bit_is_an_error`, `TestAFlippedBitInAFooterNeverChangesWhatASeekFinds`.

**What did not work.** Checking every file whole was rejected, since a read of one key would fetch all of a file.

**A second try.** A model saw, by reading, that a tool which edits a footer in place leaves a false seal, so that `tamp put` took a file which its readers then called damaged. Such a file is now refused (`TestAFileWhoseFooterWasEditedUnderItsSealIsRefused`).
