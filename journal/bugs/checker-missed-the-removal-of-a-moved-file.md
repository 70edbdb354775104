# The checker missed the removal of a file that had moved

**Found** by a model, in one of 20,000 fresh simulator seeds (931003927 at fa6cf1b), where a job seemed to start 4 s late.

**Cause.** The job began 50 ms after an operator removed a file from its run, which left that run with too many files for its bytes. The checker passes over removals above a job's runs, and judged that by the highest position that the file ever had. A merge in parts had since moved it into that run.

**Fix.** It goes by the lowest.

**Test.** `TestARemovalCountsForAJobOnlyIfItsFileWasEverInOrUnderItsRuns`.
