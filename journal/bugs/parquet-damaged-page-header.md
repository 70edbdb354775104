# One flipped bit in a page's header gave wrong rows

**Found** by a model, in a test of the real programs. `count(*)` gave 94,464 of 160,000, and `tamp scan --key` printed a key with another row's value. Of about 2,700 flips in headers, 79 gave a wrong read of one column.

**Cause.** A page's checksum covers only its body, and the seal covered only indexes and footer. Readers pass over a page of an unknown type.

**Fix.** The seal has a copy of every header, with which each read is compared. So pyarrow reads a sealed file of over 1 MiB through Python.

**Cost.** About 40 bytes for each page. On a busy machine, with a local store, 16 files of a million rows took 0.20 s for `to_table()` against 0.13, and 0.15 to 0.18 s for a sum in DuckDB against 0.12 to 0.13. A read by key took as long as before. With a distant store it [costs more](python-sealed-file-one-request-at-a-time.md).
A process that has just read waits about 0.1 s at its exit, or a second if it left a reader open.

**Tests.** `TestAFlippedBitInAPagesHeaderNeverChangesWhatASeekFinds`, `test_a_flipped_bit_in_a_pages_header_is_an_error`.

**What did not work.** pyarrow's threads hang a process if they need Python while it exits, so reads are ended first. Ending them with an exception still hung 7 of 90 exits with an open reader, since the error's text needs Python.
Answering with zeros hung none of 150.

**Not chosen.** Comparing each file whole before a query would fetch every column of every row.
