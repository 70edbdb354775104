# A move of the store left other clusters' exports behind

**Found** by a model, testing real programs.

**How it showed.** A move was accepted though the new store lacked a backup's `exported` mark, a drill's record of an export, or the old cluster's exported backup or its files. The manifest's files were then deleted, or lost with the old store.

**Cause.** It asked only whether a backup had any claim, and looked only at the cluster's own backups and records.

**Fix.** Each mark is compared, at both looks. The exported backups of any cluster that may be related must be there, with their files. Relatives' exports, revocations and origins are copied to the new store.

**Cost.** A few more listings in a move. If the old store is down, only what the new one has can be checked.

**Test.** `TestAMoveLeavesNoExportOfADrillOrABackupBehind`, `TestAMoveIsRefusedWithoutARelativesExportedBackupOrItsFiles`.
