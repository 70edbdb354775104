# An earlier release was said to hold the files of a missing backup

**Found** by a model, in a test of real processes.

**How it showed.** The new `tamp` exported a backup of a cluster of the second release, and a lifecycle rule removed it. `tamp backup list` said "missing, and holds its files", though the cluster had deleted them.

**Cause.** The listing went by the export's note, which only this release heeds.

**Fix.** If the cluster does not know the call that lists what it holds, the listing shows only what is in the store.

**Cost.** Through a member that is not upgraded, a missing backup is listed only once an upgraded leader has noted it.

**Test.** `TestAnEarlierReleaseIsNotSaidToHoldAMissingBackupsFiles`.
