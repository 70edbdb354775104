# A cluster that was paused or stopped answered before it had looked

**Found by** a model, reading the known issues.

**How it showed.** All members were paused, or their processes stopped, and a restore took the store. Once they ran again they acknowledged commits and gave old listings, until shard 0's next link showed the loss.

**Cause.** Only a cold start made a shard look first. But a recovery goes ahead whenever the old cluster neither writes nor answers.

**Fix.** A replica has *lapsed* from its start, and once it has gone 5 s without running or without a leader. Every message says so, and one from a replica that has not lapsed ends it. So a leader has lapsed only if all that it hears have.
It then confirms no read and takes no command for a table, until it has found its head and shard 0's to be its own. No lease runs out meanwhile.

| If the store does not answer | Result |
| --- | --- |
| Wait without limit, as after a cold start | A restart during an outage would stop commits, against promise 1. It would not end [the loss that is left](a-recovery-beside-a-cluster-that-was-cut-off.md#still-open), which needs no pause. |
| Go on once the look has failed, or after 20 s (chosen) | Promise 1 holds. A store that is merely slow is waited for. |

A first version let any message end a lapse. But after a pause the sockets still hold old ones, so for a second only a vote in a later term counts. It also restarted the 5 s at each lapse, so two replicas with no leader could have vouched for each other in turn.

**Cost.** Two listings for each shard after a restart of all members. If the store is down then, up to 5 s of waiting, or 20 s if it hangs. If shard 0 is down, the others wait 7 s. Faults of a minority cost nothing.

**Tests.** `TestAClusterThatWasPausedThroughARestoreAnswersNothingOnceItResumes`, and the others in `lapse_test.go`.

## What its tester found

- The look ignored the note of a recovery in another store, so a paused cluster served on (`TestAClusterThatWasPausedThroughARestoreInAnotherStoreHeedsItsNote`).
- The 20 s began again with each leader, so handovers made it 31 s. Every replica now counts them (`TestAChangeOfLeaderDoesNotProlongTheWaitForAStoreThatHangs`).
- The simulator skipped a quarantine by a jump of the clock every 100 ms. Each jump is a pause, so no look ever counted. It now lets the look end first.
- A second pause just before the 20 s ended got almost no wait. It now gets at least 5 s (`TestAPauseJustBeforeThatWaitEndsLeavesTimeForALook`).
