# After a cold start, a job's result waited for another's ingest

**Found** by a model, in a record of clients' requests. While an ingest from before a power cut awaited its link, jobs from before the cut got no answer either.

**Cause.** Every commit under an earlier token was withheld, though only an ingest has rows that are nowhere else.

**Fix.** The leader notes which results end a job, and answers those at once. A repeat of one still waits, since a closed lease has no kind.

The same report found that a Go client's new ingests waited, because their tokens came from a block of before the cut. That stays: the client cannot know of the cut before it uploads.
Its case had the store down from the start, where [nothing is served now](../the-first-look.md).

**Test.** `TestAJobsResultDoesNotWaitForAnIngestInDoubt`.
