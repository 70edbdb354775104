# `tamp scan` ignored the store's checksum

**Found** by a model, in a test of the real programs. One flipped bit in an imported file gave a wrong value, with status 0.

**Cause.** The scan's read-ahead wraps the store, and hid its `Checksum` method.

**Fix.** The wrapper passes it on. A file that declares no checksum costs a scan one more request.

**Test.** `TestAScanChecksAFileAgainstTheStoresChecksum`.

**A second try.** A model then found the same in Python, for an imported file of over 1 MiB. The package now fetches such a file in one request, which pyarrow's S3 client compares with the store's checksum
(`test_an_imported_file_is_compared_with_the_stores_checksum`). Asking for the checksum was not chosen: it is often a CRC-64, for which Python has no library here.
It costs a whole read for each dataset, until the file is merged. A filesystem of another kind gets no such check.
