# The dashboard showed failures as progress, and dead workers as busy

Found by a model, which used the page in Chromium as an operator would.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| "33 s to go" while every job failed. A paused table's writes, or its drop, changed the time to go. | The rate was the fall of the whole backlog. | It is the fall of the part that is merging, and at most what jobs have merged. | `TestTheDrainRateCountsOnlyRunsThatJobsMerged`, `TestADropDoesNotShortenTheTimeToGoOfLongJobs` |
| Idle workers that were killed were "busy" for 10 s. | A slot with no poll counted as busy. | A worker whose last poll is cut off leaves the list. | `TestAWorkerThatLeavesWhileIdleIsNotListedAsBusy` |
| Events during a freeze of the serving node had wrong times. | On waking it gave a reading the time at which that had been due. That displaced the other members' reading. | A reading that is two periods late is dropped, and the others' are gathered. | `TestAFrozenMemberDatesNoReadingInItsFreeze` |
| Jobs that failed on a store that was down had "Failures 0". | That count leaves out faults of the store. | The page shows attempts. Adding the store's faults to `failures` was undone, since old data then read differently. | None |
| "20 running" with no quorum. | Followers still hold the leases. | No reading without a leader. | `TestNoJobIsCalledRunningWithoutALeader` |
| An idle cluster's frozen store gave no warning for 29 s. | To save requests, a calm node asks the store every 30 s. | It asks every 5 s while a dashboard is open on it. | None: it would be a timed test. |

The first four tests and the one of running jobs were seen to fail without their fixes.

Capping the rate by retired files would have needed no new counter. But a merge of runs with many files retires few.
