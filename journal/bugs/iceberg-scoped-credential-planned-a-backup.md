# A scoped credential listed a backup through a plan

**Found** by a model, in a test of the real programs.

**How it showed.** A reader with `--tables` planned the snapshot id next to its own, and got a backup's paths and partition values.

**Cause.** A plan checked only that its caller may read the table.

**Fix.** One bit of a snapshot's id says that it is a backup's. A plan of such a one first asks the cluster for the backups, as its caller.

**Cost.** An edition has half as many ids, about a million.

**Test.** `TestOnlyACallerThatMaySeeBackupsPlansATag`.
