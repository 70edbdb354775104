# Over HTTP, waiting polls held up commits

**Found** by a model, from reading the code.

**How it showed.** The same had been shown over gRPC. A body of over 2 KiB keeps its room until its request ends.

**Cause.** Polls, followers and commits shared one budget.

**Fix.** Commits, renewals, releases and batches have their own.

**Cost.** A node may hold twice as many bodies.

**Test.** `TestPollsThatWaitHoldUpNoCommit`.
