# Several broken workers had sound runs quarantined

**Found by** a model, by reading the planner, and then shown in its tests.

**How it showed.** With five workers that failed every job, and a sound one that was busy, jobs were split down to single runs, and those were quarantined for ten minutes.

**Cause.** Each broken worker backs off by itself, so several still spend a job's attempts between them. Every failure counted alike.

**Fix.** A failure does not get a job split or quarantined if its worker has failed 20 in a row, while another has committed since those began and in the last minute.
The job is tried every 4 s until a worker in better standing has had it. Where workers are in pools, only a commit in the same table counts, and none does for a job with cut keys, since the other worker must be able to have the job.

**Failed attempt.** Counting any commit, and giving in after 40 failures. The broken workers reached that in five minutes, and a bad table with a pool of its own took 30 minutes to be quarantined, in place of 74 s.

**Cost.** A bad run that meets such a worker is quarantined a few attempts later. A new leader knows of no worker's failures, so it may split a job once.

**Tests.** `TestBrokenWorkersBesideABusySoundOneQuarantineNothing`. Two guard against doubting too much: `TestBadRunsAreQuarantinedThoughTheirOnlyWorkerLooksBroken` and `TestABadRunIsQuarantinedOnASoundWorkersWordBesideBrokenOnes`.

**With no sound worker, no fix is possible.** Take two clusters. In one every worker is broken, and in the other every run of the table is bad. Both leaders get the same polls and the same failures, so both decide alike.
The second must quarantine its runs, or a job that kills workers is granted for ever and `tamp put --replaces` mends nothing. So the first does too. It loses no row, and the runs merge at their next try: `TestKnownBugSeveralBrokenWorkersQuarantineSoundRuns`.

**Later.** [Setting a run apart no longer calls it bad](../an-uneven-fleet.md). That replaced the rules for a quarantine here, and the expected failures now assert that none happens.
