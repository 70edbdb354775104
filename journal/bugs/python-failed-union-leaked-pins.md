# A union that failed leaked its pins

**Found** by a model, in a test of the real programs.

**How it showed.** If a later snapshot of a generator failed, the earlier pins were renewed for as long as the program ran.

**Cause.** `union` closed nothing on an error.

**Fix.** It closes what an iterator gave it. A list's snapshots stay open, since their owner still has them.

**Cost.** None.

**Test.** `test_a_union_that_fails_closes_what_its_generator_made`.
