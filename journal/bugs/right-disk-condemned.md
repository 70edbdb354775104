# After one start on a wrong folder, the right disk was refused for good

**Found** by a model, in a test of real processes. Two of three members started before their disks were mounted. With the right disks back, the shard still waited for an override. The last release served again.

**Cause.** [An earlier fix](old-folder-forgotten.md) made a log that lacks the marker's last record call itself old. The process on the wrong folder had written its census, and so had put its own record in the marker.

**Fix.** Until a replica has started, the member has neither voted nor acknowledged. So the marker goes on naming the last record from which one ran: its own, or the end of the log that the boot found, if that has it.
A first fix named no record after a reboot. A second model showed that old copies then passed for good ones, although the right disks had been started since.

**Test.** `TestTheRightDiskServesAfterAStartOnAWrongOne`, with old copies, empty folders and a reboot, and `TestAfterARebootTheMarkerTellsTheLaterOfTwoDisksThatHaveStarted`.

## When another shard ran on the wrong folder

**Found** by a model, on five real members with three replicas. Two started on empty folders, and with the right disks back 10 of 24 shards waited for an override. The last release served again. An old copy with an idle shard did the same.

**Cause.** The marker names one record for the whole log. A shard that had only one of the two members recovered on the empty folder, and so the right disk was old for every shard.

**Fix.** A second file beside the marker names, for each shard that has only waited in its census, the record that a disk must have instead. A shard leaves it before it runs, or when its seat moves.
A disk that has that record is not called old for that shard, but still needs a census, as after a reboot. A shard that ran on the wrong folder still finds the right disk old. With one replica, that shard needs an override.
The marker's own format is unchanged, since the last release must read it after a rollback. The second file counts only beside a marker of the writer that it names. Without it every shard is judged by the marker, as before.

**Cost.** One more small file in memory, written when a shard's wait ends.

**Tests.** `TestWithMoreMembersThanReplicasTheRightDisksServeAfterTwoEmptyFolders` and `TestTheRightDiskServesAfterAStartOnAnOldCopyWithAnIdleShard` were expected failures.
`TestADiskIsOldOnlyForTheShardsThatRanWithoutIt` has the single cases, and `TestNoDiskCountsForAShardThatRanWithoutIt` swaps disks at random.

**Two more ways**, which a model found on real members. After a reboot, a second start on an old copy raised the needed record to the copy's end, since the shard might have run from it elsewhere. It no longer does if no process has written since.
And a replica that was arriving did not count as waiting. It now does, unless it is the only one. `TestASecondStartOnAnOldCopyAfterARebootSparesTheRightDisk`, `TestAStartOnACopyFromTheMiddleOfAMoveSparesTheRightDisk`.

**A kill between the two files** left the second naming a writer that the marker did not, so every shard was judged by the marker. A model found that by reading. One file for both was ruled out, since earlier releases take a marker of another length for none.
A third now holds the same records under the marker's old writer, and is removed once the marker has moved. That costs one more write to memory at a start. `TestAKillBetweenTheMarkersFilesSparesTheRightDisk`.
