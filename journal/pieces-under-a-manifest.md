# Pieces under a manifest

## The problem

Every snapshot, every copy for a replica and every checkpoint in the store was the whole shard, and a restore held a shard in memory and in its log.
At 20 million files a restart took 10 to 16 s, and an empty member 19 s. One shard of 30 million wrote 15 kB of snapshots for each job.

## The form

A shard's bulk is items in immutable segments of 4 MiB. A checkpoint is a manifest of segments and a small root. The same bytes serve the disk, a copy and the chain.
Of the options below, only those marked as built were tried. The rest is argument.

| Question | Options | Choice |
| --- | --- | --- |
| Who writes items? | (a) The checkpoint, off the loop, whose result the loop then adopts. Built first. (b) The loop, which gets each reference at once. | (b). Under (a) every structure needs dirty marks and pending frees that outlast a save, and only a checkpoint frees memory. |
| When is a segment dead? | A walk of the index, or counting | Counting bytes and a sum of the items' hashes. With bytes alone, an item that is freed twice would delete its neighbour. |
| When may its file go? | A release by every reader, or when Go finds it unreachable | Go's collector, so no listing can forget or release early. Weak pointers were built first, but polling one during a mark keeps its object alive. Cleanups count the handles now. The price is that any forgotten image keeps files, as a deposed shipper's did. |
| Do replicas share segments? | Checkpoints at the same entries with the same bytes, or each its own | Its own. Sharing ties every replica to the smallest budget and the slowest disk. The price: a new leader's first checkpoint in the store is whole, as is a first copy from a donor. So a leader keeps log for a member that is away. |
| What does damage cost? | Set the shard aside, or keep the log and copy only the state | Keep the log. Boots first set it aside, and two such boots then needed an override beside a sound third replica. |
| How does a takeover carry a state? | Each replica reads the store; items of the old catalog; whole segments in the log | Whole segments, pinned until the last command. The apply needs no store, nothing is stored twice, and the first checkpoint afterwards shares the store's own pieces. |

## Deleting shared pieces

A piece is named after the link that first needed it, not after its hash, since a late delete would hit a name that was used again.
The first guess was that trimming need only keep the pieces of the checkpoint that it keeps. But a deposed leader's manifest can land between two checkpoints that share pieces, and trimming to it would break the later one.
So the log names a floor, which condemns every earlier piece that it lacks. No checkpoint shares a condemned piece, and none becomes the floor if it has one or would condemn one of a later checkpoint.

Sharing also means that one rotten piece can spoil many backups. The leader writes it again if it still has the segment, and otherwise they are lost.

## Figures

One run, on one machine of 32 cores that held three nodes, the load and the model of a distant store. Each node had `GOMEMLIMIT=8GiB`, and the page cache had room for everything.

```sh
tamp-lab bench scale --store distant --lose-disks --files 50000000 --big-files 5000000 --tables 4000 \
  --rate 2000 --slots 2000 --listings 1000 --cold 0.25 --duration 30s
```

| At 50 million files | Result | Limit |
| --- | --- | --- |
| From a restart of all to a commit on a cold cell | 1.9 s | The log since the last snapshots: about 128 MiB for a node |
| An empty member catches up | 16 s for 11.7 GB. The slowest commit took 363 ms, but jobs started up to 20 s late. | One `dd` with a final sync wrote 378 MB/s to that disk |
| A restore | 164 s, of which 66 s were the check before `init` | Three replicas write 11 GB twice each, to the log and as segments, on the one disk |
| Peak RSS of a node | 6.0 GiB | |

The files were made up, so the restore listed almost none. A real one must also list 50,000 pages, before `init` and again before it opens.
The late starts were not traced. With three nodes on four busy cores, 2 to 5 million files restarted in 2 to 9 s.

At 2 million files on those cores a restore first took 42 s, 28 of them in the check, which took two shards at a time and probed each table's folder in turn. With six shards, probes in parallel and a segment's pieces in one call, 5 million took 51 s. The three changes were not timed apart.

## A drop first takes room

Dropping a table of 975 MiB grew the folder to 1,274 MiB. The guess was dead bytes, so a snapshot after each 64 MiB of dropped segments was tried, with cleaning down to 1.125 times the live bytes on a tight disk.
That figure is with the first change. With both, a node that had 285 MiB free still filled its disk and exited, so neither was kept.

The cause was a closure that would count the dropped runs for a reader. It held a view of the shard, and so every segment, until the drop's end. The reader now counts from its own image.
On a tight disk, a replica also tidies no further while 32 MiB that it has freed are still there. That first stalled for 15 s at a time, until a sweep let go of tables' images, so it now starts one.
With under 1 GB free, three nodes dropped 6 million files in 200 s, and ended with twice the room. One follower paused for 30 s meanwhile.
With the disk only called tight, and 100 idle tables, both followers paused until the run was stopped, after 65 s. A table that fell asleep kept the image that the last snapshot had taken, and so every segment of that moment.
Something still pointed to such a table, probably a B-tree's spare room. A table now drops its image as it falls asleep, and the longest pause of the same run was 3 s. A paused follower refuses reads of that shard, and clients go to another node.
A piece or snapshot that finds no room is now tried again, and the node hands over. One that cannot write its log still exits, since a failed sync cannot be repeated.

## What the checks catch

| Planted bug | Caught by |
| --- | --- |
| Reads are not verified | `TestDamagedSegments` |
| A damaged replica never mends | `TestDamagedSegments` |
| Entries are applied before they are ready | `TestSeeds` |
| Trimming ignores shared pieces | `TestSeeds` |
| Each of the floor's three rules left out | `TestALateManifestMakesNoCheckpointRestOnCondemnedPieces`. A random test of the same events caught none of them. |
| A snapshot does not wait for its segments | `TestAPowerCutAtEverySyncOfACheckpointLosesNothing` |
| Their folder is not synced | `TestAPowerCutKeepsWhatWasSyncedAndABootRemovesTheRest` |
| A snapshot does not keep its segments | Nothing at first, and now `TestASegmentStaysWhileOnlyTheSnapshotOnDiskNeedsIt` |

Damage also showed an older stall: a link waited for ever for the ballots of replicas that had since copied a later state. It now gives way to another link.
One stall [remained](bugs/waiting-on-a-replica-that-differs.md#a-replay-that-chased-the-chain) in the simulator. With listings of three objects a page, and two replicas that are copies, the replay that would judge them lists more slowly than links arrive.
Such a stall, with garbage left and nothing lost, was the one failure in 900 seeds of `TestDamagedSegments` at 462d7fc7 (seed 301). Seeds 98 and 508, which once failed, pass on 14 commits of that time.
Nothing was kept of how 508 failed, and 12 runs of it at 3fb85e88 gave the same passing trace, so it cannot be traced. Of 2,000 fresh seeds there, one failed, 41000223, with files that seemed missing.
The simulator had taken its last inventory just before a purge began on time. It now waits for that. 1,000 fresh seeds of `TestEveryReplicaIsDamaged` passed. At 3f834c45, so did 1,000 more of the first and 500 of the second.

## No sound replica

With two replicas damaged and the third far behind, nobody could donate. Clients retried listings for ever, and status called all three ready, since a damaged leader still answers the doors.

| Option | Why not, or why |
| --- | --- |
| Fetch the very piece from a peer or the chain | Replicas write their own pieces, and the chain has only an earlier leader's, up to an hour old. It would mend some cases. Not built. |
| Send the chain's links to the third | They have no terms and leave out Raft's own entries, and old ones are trimmed. Not built. |
| **Replay the chain, and join the result to the replica's own log** | Chosen. It needs no sound piece on any node, so it also mends a group of one. |

A link names its last entry by index and hash, and the replica takes it only if its own committed log has that entry. So a twin's chain, or a stale one, can fail a rebuild and cannot mislead it.

The first version failed whenever the snapshot was later than the last link, since the entries between are in neither. Asking the leader for a link after each snapshot left a window, which the first test met.
Now a snapshot carries those entries. `TestEveryReplicaIsDamaged` then found that a rebuilt snapshot must carry them too.
A rebuild still fails if the replica restarted with over 256 KiB of log between the store's last link and its snapshot, or if there is no store. Listings are then refused.
That test also found that `sync.OnceValue` repeats a panic, so one failed read spoiled an image for good.
