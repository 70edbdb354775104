# A salvage ignores a drop that found no files

**Found by** a model that tested the unchanged programs.

**How it showed.** A job dropped an empty window and wrote it, and a takeover lost the write. The salvage did not stop, and repeating the drop took the row. A drop between the takeover and the salvage was undone too.

**Cause.** `tamp table drop-windows` sends nothing if it finds no files, so the table does not remember the drop.

**Fix.** From level 4 it sends the drop with `drop_found_nothing`, which the table only remembers. Simply sending the drop would take files that arrive meanwhile, which nobody has agreed to lose. It would also raise the revision, so two jobs that drop different empty windows would conflict.

The first version sent it without `--yes` too. Another model found that a mere look then stopped a salvage.

**Cost.** Such a drop now needs an admin, and takes one of the 64 places in a table's memory of drops.

**Test.** `TestASalvageStopsAtADropThatFoundNoFiles` and `TestADropThatFoundNothingTakesNoFileThatHasComeSince`.
