# A large imported run could not be restored

**Found** by a model, in a test of the real programs. Its 10,000 files got longer paths, and the commit passed 2 MiB.

**Cause.** A run was never split.

**Fix.** One that may not fit is copied as several runs, which share no key. Such a restore has another producer's name, so it never goes on from the count of one that did not split.

**Test.** `TestALargeRunIsRestoredInPiecesThatEachFitACommit`.
