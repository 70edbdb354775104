# A migrated cluster moved into the bucket that its rehearsal had used

**Found** by a model, in a test of real processes.

**How it showed.** A migration was rehearsed, and then done into the same bucket. A real backup could no longer be restored, and `latest` had the rehearsal's rows.

**Cause.** A cluster on copied folders wrote the note of a copy's arrival without looking for one, since its own first look had left it.

**Fix.** Every move looks for the note. A copy writes its own at the end of the last look.

**Cost.** If a copy's move fails between that and the decision, the next try is refused, and names the note to delete.

**Test.** `TestAMigratedClusterDoesNotMoveIntoItsRehearsalsBucket`.
