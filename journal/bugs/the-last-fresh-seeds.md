# The last fresh seeds

**Found by** a model, in the simulator at 93b7a41b, on seeds that no test uses. Each failure was traced to its cause.

**26,500 seeds ran of each test, where the aim was 50,000.** A seed takes about a core second, and the other final checks shared the machine. `TestSeeds` began at 750000000, and `TestDisasters` at 751000000.
The first 18,000 and 17,500 ran at 93b7a41b, and the rest at 66dd9881, which has the fix to takeovers.

| Seed | What happened | Now |
| --- | --- | --- |
| `TestDisasters` 751006770 | [A takeover gave up a whole backup](#a-takeover-gave-up-a-whole-backup) | Fixed |
| `TestSeeds` 750004186 | [A stray object ended the store lease](#a-stray-object-ended-the-store-lease) | Open |
| `TestSeeds` 750010498 | [A merge for space started late](#a-merge-for-space-started-late) | Open |
| `TestSeeds` 750022563, at a later commit | [The checker missed a short loss of the store](#the-checker-missed-a-short-loss-of-the-store) | The checker is mended |

Only losses and wrong answers could still be fixed when these were found.

## A takeover gave up a whole backup

**Problem.** A takeover ran while another copy of the cluster was still writing. It found that shard 1 owned its last link, and so left that shard alone. The other copy then made a backup and acknowledged it. The takeover read shard 0 after that, and found a complete backup of which its own shard 1 had no part. So it [disowned](a-shard-held-another-part-of-a-backup.md) the backup.
Shard 1 then found the other copy's link, which has that part, and lost to it. The next try adopts that link, but nothing undoes a disowning, so the backup could no longer be used. No table lost a row.

**Cause.** Before it disowns a backup, a takeover lists the heads again, for just this race. But it listed only those of the shards that adopt a state from the store.

**Fix.** It lists the head of every shard that it has compared. If a shard that keeps its own state no longer owns its head, the takeover starts over. A link that the shard wrote itself costs no try.
That closes the race: a backup is complete only once all its parts are in the store, so a listing that follows the reading of shard 0 finds them.

**Test.** `TestATakeoverKeepsABackupThatARivalMadeAfterAShardWasRead`, for a shard that is left alone and for one that is taken over with its own state. Both failed before the fix. No release had the bug.

## A stray object ended the store lease

**Problem.** An object that was no link, but had the name of a later one, appeared in shard 2's folder. The coordinators were then cut off from the store for 62 ms, so a worker looked for them. The shard's lease ended at once.

**Cause.** A member that reaches the store reads such an object, and passes over it. A worker's look returns only names, so the member must take the object for another cluster's link. That errs on the safe side, but the shard serves nothing until a member reaches the store again, and status wrongly speaks of a later history.

**Not built.** A worker could send the object too. To ignore the name instead would let a cluster serve beside its successor.

**Test.** `TestKnownBugAStrayWithALinksNameEndsTheLeaseWhileOnlyWorkersReachTheStore`.

## A merge for space started late

**Problem.** A cell had a full run of 900 bytes and another of 200. An ingest of 400 made a merge for space possible, and that started 1.19 s later, beside an idle worker.

**Cause.** One of the two workers did not honour cut keys, so it could not take the full run. When the leader looked at the cell for that worker, it noted that a run was in the way, and that no ingest need try the rule of space. It keeps that note for all workers. Its later scan for the other worker found the cell at rest, and left the note.
The merge began only when an unrelated scan came by. Without one it waits until the cell is quiet, or has another merge.

**Tried, and not kept.** `lookAt` can clear the cell's `spaceRoom` if the picker wanted cuts. With that line the seed passes, and the test's merge is on time. Its cost in a fleet with no worker that cuts was not measured.

**Test.** `TestKnownBugAMergeForSpaceIsLateAfterALookForAWorkerWithoutCuts`.

## The checker missed a short loss of the store

**Problem.** The store was empty for 3.3 ms, and a look fell in that time. The lease ended at once, as is promised. The checker said that it had ended with no cause.

**Cause.** The checker takes a wrong store as a cause, but noted one only when a leader took a step, and none did in so short a time.

**Fix.** It also notes each time that a request is shown the wrong store. That draws no random number, so every seed runs as before. The seed passes with it.
