# The checker calls a start late behind an attempt that nobody heard of

**Found by** a model that ran 100,000 fresh seeds of the simulator: seed 980093937 at 139a7d1.

**How it showed.** A job was said to be due at 5.9 s, and started at 10.5 s beside an idle slot.

**Cause.** The fault is the checker's. A part of an earlier merge of those runs failed for the fourth time at 5.9 s. A print in the catalog showed that the merge held them until 10.3 s, when the part was quarantined.
That fits a fifth attempt, granted after its 2 s of backoff to a worker that had just been killed, and its lease of 2.4 s. No client heard of it, so the history has the merge end with the fourth.

**Fix.** The simulator tells the checker of each grant that a leader sends. If no client heard of a job's last one, and a fault explains that, its runs count as held for that lease. Histories of real processes lack this, and are judged as before.

**Test.** `TestAnAttemptThatNobodyHeardOfExcusesAStartOnlyForItsLease`.

**The same, of reassignments.** At 92938c6a, the first seed of `TestAnUnevenFleet` with killed workers broke promise 7. Half of a split job ran out, and its second attempt went at once to a worker that was then killed. After that lease it was split again, so the next job that anyone heard of was a first attempt, and showed no gap.
Such a grant now counts as the reassignment, if the leader sent it within the bound. `TestALastAttemptThatNobodyHeardOfIsAReassignmentOnlyIfItWasOnTime` shows that a later one, or one that no fault explains, does not.
