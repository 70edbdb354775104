# A drill of a drill had its export confirmed by its parent alone

**Found** by a model, reading the [fix for a drill's exports](drills-export-unconfirmed.md), and shown in a test of the chores.

**How it showed.** The export succeeded while the first cluster, whose files it names, was stopped. That one would not notice a rollback that took the record.

**Cause.** The export of a table waited for one cluster's stamp, where that of a backup follows the marks of restores.

**Fix.** Both follow the marks. The waits run side by side, so the limit is still 9 s.

**Cost.** Such an export needs every forebear running, or `--cluster-gone`, until its backup is deleted.

**Test.** `TestTheExportOfADrillsDrillNeedsEveryForebear`.
