# A salvage ignores a drop that found no files

**Found by** a model that tested the unchanged programs.

**How it showed.** A job dropped an empty window and wrote it, and a takeover lost the write. The salvage did not stop, and repeating the drop took the row. A drop between the takeover and the salvage was undone too.

**Cause.** `tamp table drop-windows` sends nothing if it finds no files, so the table does not remember the drop.

**Fix.** None yet. Simply sending the drop would take files that arrive meanwhile, which nobody has agreed to lose. A request that drops only empty cells needs a new field.

**Test.** `TestKnownBugASalvageIgnoresADropThatFoundNoFiles`.
