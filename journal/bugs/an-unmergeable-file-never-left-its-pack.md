# A sound file that could not be merged never left its pack

**Found** by a model.

**How it showed.** A writer's sstable had a range deletion. `--no-packs` never ended, and no later deletion in the shard's tables with packs was erased.

**Cause.** The copy out of a pack is an ordinary merge of one run, which quarantined the file.

**Fix.** If a merge of one run with a packed file blames its input, the worker copies the bytes and checks them against their checksum. A quarantined job with a packed file gets one such try at once, since a larger merge may have met the file first. Always copying bytes would need a new kind of job, which earlier workers would not know.

**Test.** `TestASoundFileThatCannotBeMergedLeavesItsPackAsItIs`.

**Cost.** The copy is quarantined again by the next merge that takes it. A damaged packed file, or one with no checksum, still keeps its pack until it is rebuilt or removed.
