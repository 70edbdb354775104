# An export during a move's last look stayed in the old store

**Found** by a model, testing real programs beside a slow new store.

**How it showed.** The export and the move both succeeded. The backup had no mark in the new store, expired, and its files went.

**Cause.** The move compared the marks before it was decided, and the cluster went on confirming exports in the old store until then.

**Fix.** Once it is decided, the move carries the [notes of exports](export-known-only-in-its-backup.md) and relatives' records again. The cluster puts the mark back. If that fails though the old store answers, the command says so.

**Cost.** A few listings more, or 2 s more if the old store is silent.

**Test.** `TestAMoveCarriesAnExportFromDuringItsLastLook`.
