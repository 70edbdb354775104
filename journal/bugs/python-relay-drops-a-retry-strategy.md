# Python's scans ignore a filesystem's retry strategy (open)

**Found** by a model, in a test of the real programs. With a filesystem that was set to try 15 times, a scan failed within 6 s of an outage of 25 s. The last release waited it out.

**Cause.** [The relay](python-polars-hangs-on-a-stream.md) makes its own copy of the filesystem, which then tried five times, and now follows the rules of Go's client. pyarrow neither shows a strategy nor pickles it.

**Fix.** None, and none was tried. Reading through the program's own filesystem would need the GIL again, and more tries for everyone would make every failure slow. The scan fails with an error, and gives no wrong rows.

**Test.** `test_a_scan_tries_as_often_as_its_filesystem_is_set_to` is expected to fail.
