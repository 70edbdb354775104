# Large rows made sstables that Tamp could not read

**Found** by a model, in a test of the real programs. A row just under 256 MiB shared a block with its neighbours after a merge, and a CSV row grew past the limit as JSON. An index could pass it too, under one long key repeated 70,000 times. No scan of the table worked afterwards.

**Cause.** The reader refused blocks over 256 MiB, and the writer knew nothing of that.

**Fix.** The reader's limit is now that of the format, 2 GiB, for blocks that are plain or in Snappy, whose size the file itself bounds. Only zstd and MinLZ keep a lower one, of 257 MiB. The writer shares those limits: it starts a new block for a large row, takes Snappy past 257 MiB, and refuses the rest. Files that earlier releases wrote are readable again.

**Test.** `TestTheLargestRowsStayReadable`.
