# Past times at the ends of the log

**Found by** a model, on the real programs.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A restore took a time after the history had ended, and gave an earlier state. | Each shard alone passed for idle. | Some shard must have log of that time. | `TestARestoreToATimeAfterTheHistoryIsRefused` |
| A second restore refused a time at which a shard had been idle. | Its silence passed for a gap. | It was idle if the first restore took just that head, and another shard has log of that time. | `TestATimeBeforeARestoreStaysInReachThoughAShardWasIdle` |
| A past state lacked a commit from 5 s before it. | Its leader had never reached the store, so it was dated back by a clock that loses time at each election. | From level 4 the entry has the leader's own time, which counts if the dated entries around it allow. Below that, every replica asks the store's time beforehand. | `TestACommitKeepsItsTimeThoughItsLeaderNeverReachedTheStore` |
| A shard that alone was cut off from the store gave its earlier state. | It passed for idle. | From level 4 a shard tells shard 0 of changes that it has yet to save, which costs an entry there for each link. Shard 0 is never idle. | `TestARestoreToATimeIsRefusedIfAShardAloneWasCutOff` |
| With slow clocks, a past state had a later drop. The third fix above caused this. | The entries around a guess bound it only loosely after an outage. | The link says how far the slowest member's clock is behind. | `TestSlowClocksDoNotMakeACommitPassForEarlier` |
| So it did for ten minutes after one slow answer of the store. | The answer's date passed for the present. | The clock allows for the wait, and is soon set again. | `TestASlowAnswerOfTheStoresTimeDoesNotMakeACommitPassForEarlier` |

Refusing every time that such an entry leaves in doubt was rejected, since that would be most times within any restart.

**Cost.** Four more bytes in those entries.

## Still open

**A time in the last 10 s of a history can lack commits that no link tells of.** Those are the commits that any restore may lose. Refusing every time after shard 0's head would refuse the usual undoing of a mistake that was just saved.

**The times between the copy of a bucket and its move are refused**, since those links are only in the old store. Having the move copy them was built, and passed its test. It was taken out again: in the simulator, a copied link needed a file that the new store had yet to get, and a new store that failed writes held up the decision. Copying them after the arrival would be safe, but the arrival's link names the copy's head as the one before it, so the search for a time must change too.
