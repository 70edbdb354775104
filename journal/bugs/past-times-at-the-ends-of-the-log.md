# Past times at the ends of the log

**Found by** a model, on the real programs.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A restore took a time after the history had ended, and gave an earlier state. | Each shard alone passed for idle. | Some shard must have log of that time. | `TestARestoreToATimeAfterTheHistoryIsRefused` |
| A second restore refused a time at which a shard had been idle. | Its silence passed for a gap. | It was idle if the first restore took just that head, and another shard has log of that time. | `TestATimeBeforeARestoreStaysInReachThoughAShardWasIdle` |
| A past state lacked a commit from 5 s before it. | Its leader had never reached the store, so it was dated back by a clock that loses time at each election. | From level 4 the entry has the leader's own time, which counts if the dated entries around it allow. Below that, every replica asks the store's time beforehand. | `TestACommitKeepsItsTimeThoughItsLeaderNeverReachedTheStore` |
| A shard that alone was cut off from the store gave its earlier state. | It passed for idle. | From level 4 an idle shard says so to shard 0, which is never idle. See below. | `TestARestoreToATimeIsRefusedIfAShardAloneWasCutOff` |
| With slow clocks, a past state had a later drop. The third fix above caused this. | The entries around a guess bound it only loosely after an outage. | The link says how far the slowest member's clock is behind. | `TestSlowClocksDoNotMakeACommitPassForEarlier` |
| So it did for ten minutes after one slow answer of the store. | The answer's date passed for the present. | The clock allows for the wait, and is soon set again. | `TestASlowAnswerOfTheStoresTimeDoesNotMakeACommitPassForEarlier` |

Refusing every time that such an entry leaves in doubt was rejected, since that would be most times within any restart.

**Cost.** Four more bytes in those entries.

## A time in the last seconds of a history

A shard that had yet to tell shard 0 of its changes passed for idle, so the restore lacked them and said nothing. So did every cut-off shard below level 4.

| Rule | Result |
| --- | --- |
| Silence means idle, and a shard tells of what it has not saved | The bug. The news can be lost with the commits. |
| Refuse the last 10 s | A shard that is cut off from shard 0 too is silent for longer. |
| An idle shard says so to shard 0, and silence proves nothing (chosen) | A time is given only if every shard is known to have saved it. |

Any other time needs `--give-up-commits`, and the refusal gives the last that does not. Below level 4 no shard can say so, so any time after an idle shard's last link needs that.
An idle shard costs one read and one entry in shard 0 every 5 s. The test is `TestATimeJustBeforeTheLossIsRefusedUnlessEveryShardIsKnownToHaveSavedIt`.

At first, the refusal of a time after every head gave that earlier time and not the reason, so it passed for the end of the history. The simulator's operator took it, and so went back past settled rows unawares (seed 302000019 of `TestDisasters`, and others). The reason is now always given.

## The times just before a move

Those between the copy of a bucket and its move were refused, since their links were only in the old store. Having the move copy them was built, and passed its test. It was taken out again: in the simulator, a copied link needed a file that the new store had yet to get, and a new store that failed writes held up the decision.

The move now copies them after the arrival, when they are below the head and decide nothing. The arrival's link names the seal, and a search for a time goes there if that is whole.
It costs up to 10 s after writes have resumed. Those times are still refused after `--old-store-gone`, or if the command is cut short. The test is `TestATimeBetweenTheCopyOfABucketAndItsMoveIsRestored`.
