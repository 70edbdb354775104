# A table over its backlog limit could not be restored

**Found** by a model, in a test of the real programs. The restore stopped part-way with "add workers", at every try.

**Cause.** It pauses the new table's merging, and its commits were held back like a writer's.

**Fix.** A table that is being restored is not held back.

**Test.** `TestATableRestoreGoesOnWhereverItIsInterrupted`.
