# Promises that were weakened

A model compared the documents with their history, and with what the user first asked for. Some promises had gained an exception after a failing run. This is where they stand.
[The known issues](../docs/known-issues.md) describe each test. None below has its first words back, unless its row says so.

| Promise | What keeps it open | Expected failure |
| --- | --- | --- |
| Overload never makes a result wait, and a request is refused alone | Memory is bounded, so a sender's results past 128 MiB wait. | `TestKnownBugAResultBeyondItsSendersShareOfMemoryIsThrottled` |
| The same, on starved cores | [Seven changes](bugs/starved-nodes-delay-results.md) were timed, and none that could be kept ended it. | `TestKnownBugStarvedMembersDelayAResult` |
| A majority with its disks resumes, with no override | After a power cut, [nothing tells](vouchers.md) a disk from an old copy. Going on could lose commits. | `TestKnownBugAShardWaitsAfterAPowerCutBesideADeadMember` |
| A job starts within 1 s while syncs are slow | A grant is synced first. Several writes in flight could help below a second, and were not built: a torn record is known by being the last. | `TestJobsStartWithinASecondWhileEverySyncIsSlow` |
| The same, when a starved leader hangs | It looks like a busy one. | `TestALeaderThatSticksSoonAfterALongTurnIsReplacedWithinASecond` |
| The same, when a worker freezes | Its lease must be honoured. | `TestAJobStartsWithinASecondThoughItsWorkerFrozeAtTheGrant` |
| The same, with a million tables | It was not run again. | None |
| The time bounds hold at any distance | An election takes several round trips. | `TestKnownBugAFailoverOverLongRoundTripsTakesOverThreeSeconds` |
| Overwritten rows go | Only a job that measured them could tell, and none was built. | `TestKnownBugAFewLargeValuesStayIfTheyBarelyRaiseTheAverage` |
| A renewed pin lasts | Nothing tells it from a leaked one. | `TestAPinLastsWhileItIsRenewed` |
| A stale copy acknowledges nothing | Commits go on without the store. | `TestKnownBugAClusterThatNobodyReachesAcknowledgesChangesThatNoSalvageRepeats` |
| No image, rehearsal or rollback loses data | [No store knows of them](bugs/what-no-store-knows.md). | `TestKnownBugWhatAnImageDropsIsLostOnceItsEpochsBackupExpires`, `TestKnownBugARollbackTakesAnImagesCommitAndItsOriginalSweepsTheUpload` |
| Orphans go in bounded time | They may be acknowledged rows. | `TestKnownBugAnOrphanFromBeforeARollbackWaitsForAnOperator` |
| A retry is answered while the store is down | After a cold start, a copy could sweep its file. | None. [A job's retry](bugs/a-jobs-repeat-waited-for-an-ingests-link.md) is another matter. |
| Every copy hears of a move | A store that was down cannot tell it. | `TestKnownBugAnImageGoesOnInAStoreThatHasYetToHearOfAMove` |
| A retry hears its outcome at any age | [Memory is bounded](bugs/an-old-retry-does-not-learn-its-outcome.md). | `TestKnownBugARetryAfterTheVerdictMemoryDoesNotLearnItsOutcome` |
| A command that removes rows waits for `--yes` | Asking it of `put --replace` would stop programs that follow the manual. | `TestKnownBugAReplacementRemovesRowsWithoutYes` |
| Readers need no change after a join | A joined cell's files have the other hours' rows too. | `TestKnownBugAfterAJoinAListingOfOneHourIsRefused` |
| Large calls cost no connection | [Each connection's first is let in](bugs/a-busy-client-was-cut-off-again-and-again.md). | `TestKnownBugManyConnectionsWithOneLargeCallEachAreCutOff` |
| A listing is right | [Faulty memory](bugs/a-replica-that-differs-goes-on-answering.md). | `TestKnownBugADamagedReplicaAnswersUntilItIsCompared` |
| A shard whose every snapshot is damaged is rebuilt, and loses nothing | It has its words back, [also after a long outage](bugs/a-short-disk-or-a-copy-lost-the-unshipped-log.md). | |

[The guarantees](../docs/guarantees.md) keep some conditions that have no expected failure: 2 s more at a failover, backoff, a worker that can do the job and renew its lease, a store that lists consistently,
wall clocks for ageing, honest writers and workers, and digests that change when files are converted.

## Two stops that stay

A node exits when a sync fails, since the kernel may have dropped the pages, and a second sync would then report success. A restart reads what the disk really has. `TestKnownBugANodeExitsAfterOneFailedSync`.

An override fails if the longest log's catalog is damaged, and no other disk or store reaches that log. Going on from a shorter log would drop commits that the missing member may still have. `TestKnownBugAnOverrideFailsIfNothingReachesTheLongestLog`.
