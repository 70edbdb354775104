# `tamp scan` ignored the store's checksum

**Found** by a model, in a test of the real programs. One flipped bit in an imported file gave a wrong value, with status 0.

**Cause.** The scan's read-ahead wraps the store, and hid its `Checksum` method.

**Fix.** The wrapper passes it on. A file that declares no checksum costs a scan one more request.

**Test.** `TestAScanChecksAFileAgainstTheStoresChecksum`.
