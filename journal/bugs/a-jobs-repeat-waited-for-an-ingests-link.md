# A job's repeated result waited for an ingest's link

**Found by** a model, by reading. It was its first guess at two slow commits in the simulator, which had [another cause](a-look-chased-its-own-links.md).

**How it showed.** In a test, a job's repeated result got no answer after a power cut, for as long as the store took no link.

**Cause.** After a cold start, the answer to an ingest under an earlier token waits for a link. Jobs were excepted by their open lease. A result that had committed, and whose answer was lost, had none any more.

**A fix that was undone.** A result that gave `inputs_hash` was taken for a job's. But another fix had ingests give that field too. A model then saw `tamp put --producer` acknowledged with no link after a cold start, 4 times of 4, which can lose rows.

**Fix.** From level 4 a committed job's verdict has a spare bit set, and its repeat waits for no link. It takes no more memory.

**Tests.** `TestAJobsRepeatedResultWaitsForNoIngestsLink`. `TestAnIngestThatGivesAHashStillWaitsForALinkAfterAPowerCut` failed with that fix.
