# An image acknowledged an ingest just before its epoch began

**Found by** the simulator, in one of about 45,000 fresh seeds of `TestDisasters`.

**How it shows.** Every member crashes while an ingest's entry is on one disk. An image of the disks commits that entry, and the original drops it.
The writer repeats its commit to the image, and hears that it is saved. The original then sweeps the upload, and the rows are lost once it wins the store.

**Cause.** Such an answer must wait for a settled link, and the entry that begins the epoch arranges that. But a leader answers a repeat from memory, and did so before that entry was applied.

**Fix.** Until the log has recorded a replica's generation, that replica cannot know whether the start was cold. A leader then sends repeats through the log. A read had the same gap, so no replica then tells a producer its sequence either, if any ingest is unsettled.

**Tests.** `TestSuchAnIngestIsNotAcknowledgedJustBeforeTheEpochBegins`, `TestNoReplicaTellsASequenceJustBeforeTheEpochBegins`.
