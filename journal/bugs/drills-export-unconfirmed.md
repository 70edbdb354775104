# A rollback could take a drill's export unnoticed

**Found** by a model, reading the code, and then shown in a test on virtual time.

**How it showed.** A drill exported a table and was cleared away, and the store went back to just before the export. The real cluster saw nothing wrong, and deleted the manifest's files.

**Cause.** Only the record in the store tells the real cluster of the export, and no stamp of that cluster had to follow it.

**Fix.** While the backup that it came from exists, a restored cluster answers an export only after its parent's next stamp, and only if the record is still there.

If no stamp comes in 9 s, the export is refused, unless the operator says `--cluster-gone`. [Nothing could record it](export-unconfirmed.md) for a parent that is stopped.
A first fix let it succeed then, since every real restore has a silent parent. That left the loss open for a parent that was only stopped.

**Cost.** Such an export takes up to 4 s more for every 256 tables. After a real restore it needs the flag until the old cluster's backups are deleted.

**Tests.** `TestARollbackThatTakesADrillsExportIsNoticed`, `TestADrillsExportIsRefusedBesideAStoppedCluster` and `TestScripts/backup`.
