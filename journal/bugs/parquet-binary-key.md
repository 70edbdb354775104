# `tamp scan --key` found nothing for a key as it was printed

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** Bytes are printed in base64, and were sought as they stood.

**Cause.** The parser took all bytes for text.

**Fix.** Keys of bytes are read and printed in base64.

**Cost.** A script that passed raw bytes must encode them.

**Test.** `TestKeysAreReadAsScanShowsThem`.
