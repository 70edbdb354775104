# Past times at the ends of the log

**Found by** a model, on the real programs.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A restore took a time after the history had ended, and gave an earlier state. | Each shard alone passed for idle. | Some shard must have log of that time. | `TestARestoreToATimeAfterTheHistoryIsRefused` |
| A second restore refused a time at which a shard had been idle. | Its silence passed for a gap. | It was idle if the first restore took just that head, and another shard has log of that time. | `TestATimeBeforeARestoreStaysInReachThoughAShardWasIdle` |
| A past state lacked a commit from 5 s before it. | Its leader had never reached the store, so it was dated back by a clock that loses time at each election. | From level 4 the entry has the leader's own time, which counts if the dated entries around it allow. | `TestACommitKeepsItsTimeThoughItsLeaderNeverReachedTheStore` |
| The times between the copy of a bucket and its move were refused. | Those links were only in the old store. | The move copies those from before it began. | `TestATimeJustBeforeAMoveStaysInReach` |

Refusing every time that such an entry leaves in doubt was rejected, since that would be most times within any restart.

**Cost.** Four more bytes in those entries. A move reads and writes each of those links. Settling and copying one more behind its fence was tried, and dropped: a failing old store then held writers up.
