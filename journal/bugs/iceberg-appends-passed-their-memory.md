# Appends of long texts passed the catalog's memory

**Found** by a model, in a test of the real programs.

**How it showed.** Two appends of 700 texts of 1 MB took 3,475 MiB, where the bound is 1,920.

**Cause.** pyarrow puts all of them in one page. A sort reserved nothing for its pages, and kept them while it merged its slices.

**Fix.** It reserves them, and frees them before it gives the room back. A file with pages of up to 1.5 times `--append-memory` runs alone. The same appends now peak at 1,737 MiB. Reserving alone left the peak as it was.

One later run in three still took 2,350 MiB, since the heap could double before its garbage was collected. The catalog now gives Go a limit of twice its two budgets, or 512 MiB if that is more.

**Cost.** A file with larger pages is refused, with the memory that it needs.

**Test.** `TestASortReservesMemoryForItsPages`, `TestACatalogCollectsGarbageWithinTwiceItsBudgets`.
