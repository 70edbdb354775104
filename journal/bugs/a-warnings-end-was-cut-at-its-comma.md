# The end of a warning was cut at its comma

**Found** by a model, using the dashboard in a browser. When a worker came, the event read as if no job were ready any more, with 3,000 ready.

**Cause.** The subject ended at the first comma, before the part that had ended.

**Fix.** A comma before "and" does not end it.

**Test.** `TestTheEndOfALackOfWorkersIsNotToldAsTheEndOfTheJobs`.
