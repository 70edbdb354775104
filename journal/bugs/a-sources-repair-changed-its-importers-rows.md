# A source's repair changed its importer's rows

**Found by** a model that tested the unchanged programs.

**How it showed.** `replace-file --yes` with a wrong copy overwrote a sound object, which an importer read too.

**Cause.** Only the borrower asked whose the object was. In its owner, `--yes` skipped every look at it.

**Fix.** While the table is exported, or any backup is exported or cloned, an object that passes every check is not overwritten with other bytes.
The owner may still vouch for the copy of a lost or damaged one, since nobody else can mend it.

**Cost.** Damage that no check shows must then be moved away by hand first.

**Test.** `TestARepairLeavesAnotherClustersFileAlone`.
