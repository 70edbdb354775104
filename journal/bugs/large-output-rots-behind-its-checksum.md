# Inputs were deleted behind a large output that had rotted

**Found** by a model, reading the collector, and then shown in a test with a proxy that changes a byte of each read.

**How it showed.** An output of over 256 KiB passed for sound though a reader got other bytes, so its inputs, the only sound copy, went.

**Cause.** It was compared with the checksum that the store keeps. S3 and MinIO record that at the upload, and answer a HEAD without reading the object.

**Fix.** The collector reads every output before its inputs go, whatever its size and whichever the store.

**Cost.** Each merged byte passes through its shard's leader once, and once more if the file is first checked as an heir. A coordinator reads eight large objects at a time, so deleting falls behind workers that write faster than that. Garbage then waits; nothing is lost.

**Test.** `TestALargeOutputThatRotsBehindTheStoresChecksumIsFound`.

**Rejected.** At first the bug was left, to save those reads. Still trusting `tamp store`, which can sum a file when asked, would leave two paths, and miss damage between the store and its readers.
