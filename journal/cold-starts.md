# Copies of a data folder

**Decision (stands).** Three separate rules keep a copy from harming its original. [Replication](../internal/core/replica/README.md#cold-starts) states them.

| The harm | The rule |
| --- | --- |
| A copy of a lone node issued the same tokens, and overwrote committed objects | After a boot with no marker on any replica, a shard skips a random range of tokens, and pauses deleting |
| Copies of three nodes dialled the originals, which then refused each other. So did a replacement with the wrong name. | A member calls each new process back, and admits only the one at the member's address |
| A copy on the same machine used, and then spoilt, the original's sync marker | A marker is named by its folder's path |

## Noticing a cold start

The first idea was a flag in the census: no reply came from a replica with a marker. But it must outlast a crash between the boot and the entry that acts on it, and a member
that finishes first must go on saying it to the others. Lives already carry this. A replica without a marker begins a new life, so the catalog records the lives whenever a leader finds them changed,
and a start is cold if all have. Nothing new is stored outside the log, and a false alarm costs a minute of deleting.

A new incarnation would also have given new paths, but it closes every lease and forgets every verdict. A power cut must do neither.

## A disk that moves and comes back

Its old marker no longer matched, which means an old copy. Counting syncs across boots would have told most cases apart, but not an old copy that had since run for longer elsewhere.
So the log's index remembers its last 256 writers and where each stopped. A marker that names one of those places is merely out of date.

## An override from an old disk

A disk that is older than the delete delay names files that are gone, and remembers that their rows were committed, so a writer's replay is turned down. The check runs on the node
and not in the command, so that every client gets it. It needs the survivor's whole log, since the commit index on a disk lags and the override commits the rest. It refuses even when there is no
backup, because the operator may still find a newer disk.
