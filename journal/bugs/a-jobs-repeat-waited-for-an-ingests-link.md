# A job's repeated result waited for an ingest's link

**Found by** a model, by reading. It was its first guess at two slow commits in the simulator, which had [another cause](a-look-chased-its-own-links.md).

**How it showed.** In a test, a job's repeated result got no answer after a power cut, for as long as the store took no link.

**Cause.** After a cold start, the answer to an ingest under an earlier token waits for a link. Jobs were excepted by their open lease. A result that had committed, and whose answer was lost, had none any more.

**Fix.** A result that gives `inputs_hash` is known to be a job's. The repeat of a worker that gives none still waits. Marking the verdict instead would change what is stored for every lease.

**Cost.** None.

**Test.** `TestAJobsRepeatedResultDoesNotWaitForAnIngestsLink`.
