# A Go client kept its tokens across a power cut

**Found by** a model, on the real programs. After a power cut of all members, a running client's new ingests got no answer for as long as the store refused links.

**Cause.** They took their tokens from a block of the earlier epoch. Such a commit is answered only once it is in the store.

**Fix.** After its session ends, a client asks for one lease before it uses a block again. That lease's counter shows whether the shard has skipped ahead, and the client then drops its blocks. Ending the blocks in the shard would have cost the ingests that were under way.

**Cost.** After a session ends, the first ingest into each table takes one more round trip.

**Test.** `TestARunningClientBeginsNoIngestUnderATokenFromBeforeAPowerCut`.
