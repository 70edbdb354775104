# An old drill's missing backup held nothing

A model found it, in a test of real processes.

A cluster of an earlier release leaves no origin, which was read as having inherited no file. So its exported backup was listed as missing while its files were deleted. Unknown now means all. The cost: nothing is deleted while such a backup is missing.

The test is `TestAnOldDrillsMissingBackupHoldsItsParentsFiles`.
