# A purge with long keys stalled its shard

**Found by** a model that tested real processes under load, with no fault.

**How it showed.** One cell had 40 runs of 900 files, with keys of 1,000 bytes. While it was purged, the jobs of the shard's other tables started 5.6 s late at p99.

**Cause.** Each part's commit unpacked every run of the merge, and packed them all into one growing buffer, which was then copied twice: eight times the cell's 72 MB in all.
The leader weighed the commit by its count of files alone, so an entry held several.

**Fix.** The runs are edited as they lie: the bytes of the files that stay are copied once, into each run's new page. The records are the same as before, so no level is needed.
A command's weight counts bytes too. In the same test, starts were 0.16 s late at p99, and the purge went nine times as fast.

**Not done.** A part still reads, copies and hashes the runs of its merge, about 30 ms here. The widest merge and the largest run bound that. It breaks no promise.
To touch only the part's own files, a run would have to be stored in pieces.

**Tests.** `TestThePartsOfAPurgeWithLongKeysCopyLittleAndGoOneAtATime`, `TestAnEditPacksWhatUnpackedFilesWould`.
