# With one replica, a seat moved onto a folder that was known to be old

**Found by** a model that swapped the folders of real members. 5179be2 does the same.

**How it showed.** A member ran on an old copy, and asked for its right disk. `tamp node remove` of another moved a seat onto the copy, and the former holder deleted its own. The right disk then could not start, and the copy lacked 8 of 30 tables.

**Cause.** Each replica asked for its seat without regard to what the member's other replicas knew of the disk.

**Fix.** With one replica, a member does not say that it is ready for a seat while any replica that it holds is old, or has yet to load.

**Cost.** The move waits for the right disk, or an override.

**What remains.** An old copy that nothing shows to be one, as after a reboot, is a rollback that [a group of one cannot notice](../../internal/core/replica/README.md).

**Test.** `TestALoneSeatDoesNotMoveOntoAFolderThatIsKnownToBeOld`.
