# The checker and the simulator excused more than the promises do

**Found by** a model that audited the checks against the promises.

**How it showed.** Written histories that break a promise passed. The excuse for slow disks had hidden [a fault of the product](a-stalled-shard-holds-idle-slots.md).

| What was excused | Now |
| --- | --- |
| Every read that missed an object while the store was rolled back | It is judged if the object is older than the copy. |
| Late starts in all shards, after any throttled poll | Nothing. A poll is throttled only for its own session's limits or its build's block, and never for overload. |
| All time bounds in all shards, beside one slow disk in the simulator | Only a shard that has no majority of quick disks |
| Any wait after a second attempt, or after one that was handed back | They are timed. |
| Any wait after a third or later attempt ran out | It is timed, unless it may have been ended for making no progress, or a run may then have been quarantined. |
| The end of any merge, after the cancel of a job that no worker got | A history now says which merge the job was listed in, and only that one may end. |
| Any rewriting in a newest-wins table | It is bounded, with one more rewrite for each purge period. |
| The time of purges | The checker times their starts, and a simulated test watches each deleted row. |
| Two more seconds for each failover, however many came at once | Those that come together share them. |
| A read that missed an object while the store was empty | If the last inventory lacks the object, it counts as deleted by then. |
| Tests of the store's journal, of failing syncs and of sync markers skipped themselves where they could not run | On Linux they fail, and say what is missing. |

A second model found that the first timing of purges let any job of such a table wait for one. Only a job that may be a purge does now.
The first timing of later attempts passed 3,000 seeds, but raised a false alarm in one of 600 narrow ones: an attempt that makes no progress has failed, and its job may back off.

**Cost.** The store's and the node's tests need `O_TMPFILE`, seccomp and a tmpfs at `/dev/shm`.

**Tests.** `TestAnExcuseCoversOnlyWhatItExplains`, `TestEachRuleFires`, `TestJobsStartWithinASecondBesideOneSlowDisk` and `TestDeletedRowsLeaveWithinThePurgePeriod`.

