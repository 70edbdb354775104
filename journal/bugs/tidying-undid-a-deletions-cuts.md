# Tidying undid a deletion's cuts, so it never ended (fixed)

**Found by** a model that ran fresh seeds of `TestDeletions`. One in 400 made no progress.

**How it showed.** A deletion stayed open for 75 s of simulated time, until the run ended. One small run was rewritten about a thousand times.

**The cause.** A file's key range spanned the deleted keys, so the deletion cut it, and then wanted none of the pieces. Those were small, so the rule of quiet joined them again before the deletion's chore had looked.
The new file spanned the keys once more.

**The fix.** A run is not tidied while it is under a deletion's fence. The end of the deletion brings its cell up again.

**The cost.** Such small files stay for as long as the deletion is open there.

**Test.** `TestADeletionEndsThoughItsCutsLeaveSmallFiles`.
