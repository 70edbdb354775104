# Broken workers were still believed at first, and whenever they named a file

**Found by** a model that tried to break [the doubting of broken workers](broken-workers-quarantined-sound-runs.md) on real processes.

**How it showed.** Beside a sound worker that committed every second, five that failed every job had 14 sound runs quarantined in ten seconds. Two that named each job's first file as bad had runs quarantined for as long as they ran.

**Cause.** Each worker's first 19 failures counted in full, and a report of a bad file never counted against its worker.

**Fix.** Within a minute of a commit, failures bring a quarantine only on the word of the worker that made it, or of one that has committed and not failed since. Splitting is as it was, since it holds nothing up.
Reports of bad files count towards the 20 failures, though not towards the backoff, and one of the two workers that name a file must not be in doubt.
An attempt that is handed back, or meets an outage, decides nothing: a sound worker's used to confirm the doubted failures before it.

**Cost.** The leader notes each worker's last commit. A bad run that only idle, new workers meet is tried every 4 s until a proven one has it, which [could be never](one-job-workers-never-got-a-run-quarantined.md).

**Tests.** `TestTheFirstFailuresOfBrokenWorkersQuarantineNothing`, `TestASoundWorkerThatOnlyGivesAJobBackDoesNotConfirmItsFailures` and `TestWorkersThatCallEveryFileBadAreSoonNotBelieved`. `TestManyBadFilesAreAllQuarantinedBesideSoundJobs` guards against doubting too much.

**What stays.** Two workers' first reports of bad files are believed, as the rule for bad files promises: `TestKnownBugTwoWorkersFirstFalseReportsQuarantineSoundRuns`. So is a lease that runs out, since each further try may kill a worker.

A sound worker protects nothing before its first commit, or a minute after its last: `TestKnownBugBrokenWorkersQuarantineRunsBeforeASoundOnesFirstCommit`. On real processes that still cost 2 or 3 runs in 4 of 12 starts of the first case, all at the first split.
Waiting for workers that hold a job and have not failed would narrow this, and was not tried. It would miss a sound worker that has had no job yet.

**Later.** [Setting a run apart no longer calls it bad](../an-uneven-fleet.md). That replaced the rules for a quarantine here, and the expected failures now assert that none happens.
