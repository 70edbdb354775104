# After one start on a wrong folder, the right disk was refused for good

**Found** by a model, in a test of real processes. Two of three members started before their disks were mounted. With the right disks back, the shard still waited for an override. The last release served again.

**Cause.** [An earlier fix](old-folder-forgotten.md) made a log that lacks the marker's last record call itself old. The process on the wrong folder had written its census, and so had put its own record in the marker.

**Fix.** Until a replica has started, the member has neither voted nor acknowledged. So the marker goes on naming the last record from which one ran: its own, or the end of the log that the boot found, if that has it.
A first fix named no record after a reboot. A second model showed that old copies then passed for good ones, although the right disks had been started since.

**Test.** `TestTheRightDiskServesAfterAStartOnAWrongOne`, with old copies, empty folders and a reboot, and `TestAfterARebootTheMarkerTellsTheLaterOfTwoDisksThatHaveStarted`.

**Still open.** If one shard of an old copy is idle and so still intact, it starts, and the right disk is then old for every shard: `TestTheRightDiskServesAfterAStartOnAnOldCopyWithAnIdleShard`.
That shard has voted from the old copy, so for it the right disk is indeed behind. The marker names one last record for the whole log, and would need one for each shard to clear the others. That was not tried.
With more members than replicas, two empty folders do the same, since a shard that has only one of the two recovers there: `TestKnownBugWithMoreMembersThanReplicasTwoEmptyFoldersCondemnTheRightDisks`.
A model found that on five real members. The last release served again, so this is a cost of the earlier fix, which was kept since the bug before it lost commits.

**Why waiting is safe.** The marker shows that the member has run from a record which this disk lacks, but not which shards voted or acknowledged there. So the right disk looks like any old copy.
If most of a shard's members trusted such disks, they could vote twice in a term, or elect a leader that lacks an acknowledged commit. Waiting discards nothing, and status names the cause and leaves the override to the operator.
This shows that waiting is right for what the marker holds today, not that no fix is possible.
