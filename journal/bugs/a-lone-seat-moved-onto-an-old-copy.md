# With one replica, a seat moved onto a folder that was known to be old

**Found by** a model that swapped the folders of real members. 5179be2 does the same.

**How it showed.** A member ran on an old copy, and asked for its right disk. `tamp node remove` of another moved a seat onto the copy, and the former holder deleted its own. The right disk then could not start, and the copy lacked 8 of 30 tables.

**Cause.** Each replica asked for its seat without regard to what the member's other replicas knew of the disk.

**Fix.** With one replica, a member does not say that it is ready for a seat while any replica that it holds is old, or has yet to load.
A model that tried this found a copy from the middle of a move, whose only replica was still arriving. A replica whose move the placement says has ended now counts too.
That model's script still fails, since [the right disk then needs an override](right-disk-condemned.md), but the seat stays where it was.

**Cost.** The move waits for the right disk, or an override. Status says that it waits for the former holder.

**What remains.** An old copy that nothing shows to be one, as after a reboot or if it has no seat, is a rollback that [a group of one cannot notice](../../internal/core/replica/README.md).

**Tests.** `TestALoneSeatDoesNotMoveOntoAFolderThatIsKnownToBeOld`, `TestALoneSeatDoesNotMoveOntoACopyFromTheMiddleOfAnEarlierMove`.
