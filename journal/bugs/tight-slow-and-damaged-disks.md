# Tight, slow and damaged disks stopped more than they had to

**Found by** models, on real processes with small file systems, delayed reads and flipped bits.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stuck reader and a drop stopped a whole shard | A follower applied nothing until freed pieces had left its disk, and the listing kept them | Such a listing is ended after 2 s, and a follower pauses for at most 5 s | `TestAFollowerWhoseRoomStaysTakenGoesOnApplying` |
| An emptied cluster stayed short of disk for good | The snapshot and log still had the dropped runs, and refused writers made no log that would bring the next | A tight disk asks for a snapshot every 10 s | `TestATightDiskBringsASnapshotHoweverLittleIsLogged` |
| A leader whose reads took 5 s kept its shard, and was called ready | Only syncs were timed | After 2 s of one read, a node is unfit, hands over, and relays new listings | `TestALeaderWhoseReadsHangSaysSoAndHandsOver` |
| A damaged piece ended a secured node | The check of credentials runs the handler on another goroutine, outside what catches a failed read | The catch comes inside that check | `TestADiskFaultNeverReachesTheCheckOfCredentials` |

**Cost.** A timer for each read that may wait, and more snapshots while a disk is tight.
