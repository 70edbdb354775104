# A sweep outran a test's rival

Found by a model, in a run of CI.

**How it showed.** `TestAnOrphanIsJudgedByAFreshLookAtTheChain` failed about once in 150 runs: the orphan was deleted.

**Cause.** The store's log showed a full sweep that listed the orphan while its release was settling, before the test watched for listings. It deleted the orphan 0.4 s before the rival's claim, which is right.

**Fix.** The test uses an orphan that no sweep has listed yet. A first guess, that the sweep ran at the very instant of the upload, was wrong: waiting for that made it fail more often.
