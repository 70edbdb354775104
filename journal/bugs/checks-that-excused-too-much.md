# The checker and the simulator excused more than the promises do

**Found by** a model that audited the checks against the promises.

**How it showed.** Written histories that break a promise passed. The excuse for slow disks had hidden [a fault of the product](a-stalled-shard-holds-idle-slots.md).

| What was excused | Now |
| --- | --- |
| Every read that missed an object while the store was rolled back | It is judged if the object is older than the copy. |
| Late starts in all shards, after any throttled poll | Nothing. A poll is throttled only for its own session's limits or its build's block, and never for overload. |
| All time bounds in all shards, beside one slow disk in the simulator | Only a shard that has no majority of quick disks |
| Any wait after a second attempt, or after one that was handed back | They are timed. |
| Any rewriting in a newest-wins table | It is bounded, unless the purge period is short. |
| The time of purges | A simulated test watches each deleted row. |
| Tests of the store's journal, of failing syncs and of sync markers skipped themselves where they could not run | On Linux they fail, and say what is missing. |

**Cost.** The store's and the node's tests need `O_TMPFILE`, seccomp and a tmpfs at `/dev/shm`.

**Tests.** `TestAnExcuseCoversOnlyWhatItExplains`, `TestEachRuleFires`, `TestJobsStartWithinASecondBesideOneSlowDisk` and `TestDeletedRowsLeaveWithinThePurgePeriod`.

**Still loose.** `TestHistoriesThatTheCheckerShouldReject` has a history for each. A read from an empty store says nothing of a delete, and a history does not say which merge a cancelled job was of, so those two need more to be recorded.
