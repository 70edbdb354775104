# Downsampling folded rows that were younger than its age

**Found** by a model, in a test of the real programs. After `--after` went from 7d to 365d, rows of 30 days ago were folded. An age of 80 years folded rows of 1965.

**Cause.** One time, which never fell and was never negative, meant both "may have been folded" and "is to be folded".

**Fix.** The leader plans a fold only for a cell that is old enough by the present age, at any level. From level 4 the catalog also keeps the second time, as `due_before`. That ends the folds under way in younger cells, refuses one that was planned before the change, and lets a jump of the clock be noticed.

Joins had a like mark. A pass that began under a shorter age now waits, and from level 4 a table that has had no rows forgets its marks when its rule changes. Retention's cutoff already fell.

Below level 4 the door turns the rule off before it logs a longer age, which ends the folds, and the leader looks at the rule again just before it starts any.

**Cost.** There the change takes two entries. A node that dies between them leaves the rule off, and the retry is a conflict. A start that stalls across both entries, or a member of the last release, is stopped only by level 4.

**Test.** `test_a_longer_age_leaves_the_younger_rows`, `TestALongerAgeReachesOnlyItsOwnCells`, `TestBelowLevel4ALongerAgeEndsTheFoldsThatHaveBegun`, `TestAnAgeMayReachBeyond1970`, `TestAPassWaitsForALongerAge` and `TestATableThatHasHadNoRowsForgetsItsEarlierJoins`.
