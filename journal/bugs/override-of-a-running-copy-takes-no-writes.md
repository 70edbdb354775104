# An override of a copy that has run takes no writes

**Found** by a model, in a test of real processes.

**How it showed.** A rehearsal was started on copies of all folders, and then overridden. Every write waited for the shard to read its exports from the store, until `--accept-store`.

**Cause.** A shard reads them when it starts a series of stamps. A copy starts none in the store of its original, and the override keeps that trouble.

**Why it is open.** Letting it start, as any other override does, was weighed and not tried. The start forgets that the shard is a copy. If the folders were copied just after a real override, the copy has the original's incarnation, and would then take the original's acceptance for its own and delete its files. A safe fix needs a step of the log that reads the exports and starts no series. Nothing is lost meanwhile.

**Test.** `TestAnOverrideOfACopyThatHasRunTakesWrites` is the expected failure. It also shows that a move ends the wait.
