# A job's repeated result waited for an ingest's link

**Found by** a model, in fresh seeds of the simulator: 202000397 and 202000985 at be57b263e.

**How it showed.** After a power cut, a job's commit took 9 s, which breaks promise 10.

**Cause.** After a cold start, the answer to an ingest under an earlier token waits for a link. Jobs were excepted by their open lease. A result that had committed, and whose answer was lost, had none any more.

**Fix.** A result that gives `inputs_hash` is known to be a job's. The repeat of a worker that gives none still waits. Marking the verdict instead would change what is stored for every lease.

**Cost.** None.

**Test.** `TestAJobsRepeatedResultDoesNotWaitForAnIngestsLink`.
