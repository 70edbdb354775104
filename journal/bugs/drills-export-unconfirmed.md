# A rollback could take a drill's export unnoticed

**Found** by a model, reading the code, and then shown in a test on virtual time.

**How it showed.** A drill exported a table and was cleared away, and the store went back to just before the export. The real cluster saw nothing wrong, and deleted the manifest's files.

**Cause.** Only the record in the store tells the real cluster of the export, and no stamp of that cluster had to follow it.

**Fix.** While the backup that it came from exists, a restored cluster answers an export only after its parent's next stamp, and only if the record is still there.

**What is left.** If no stamp comes in 9 s, the export succeeds. [Nothing could record it](export-unconfirmed.md) for a parent that is stopped, so the only cure is to refuse.
But every real restore has a silent parent, and would then refuse exports until the old cluster's backups are deleted, although its own catalog keeps them safe. That was judged the greater harm.

**Cost.** Such an export takes up to 4 s more for every 256 tables, or 9 s once if the parent is gone.

**Tests.** `TestARollbackThatTakesADrillsExportIsNoticed`. `TestARollbackThatTakesADrillsExportBesideAStoppedClusterFreesNoFile` is the expected failure.
