# A range that started inside an undeclared week lost rows (partly open)

**Found** by a model, in a test of the real programs.

**How it showed.** A scan from the middle of a week gave 2 rows of 3, with no error.

**Cause.** The length that is inferred for a table that declares none was cut to a day, or a part of an hour.

**Fix.** Windows that are all whole weeks apart are weeks. Any other step counts once the windows are on its grid and it occurs twice, which covers six hours, ten seconds and days of another zone. The look back is 16 days.

**Not chosen.** Refusing every start that the windows do not prove. A table's first day looks just like its first hour, so a follower of the second hour would be refused until its first write.

**Cost.** Such a listing reads 16 days of cells before its start, not 8. A table of short windows that is written only at a longer, regular step is refused a start between two of them.

**Test.** `TestARangeThatStartsInsideAWindowIsRefused`. `TestKnownBugARangeMayStartInsideAWindowWhoseLengthNothingShows` is what is left: a first window, or months.

**What the fix broke at first.** In a table that joins its windows, the starts of joined ones passed for the table's own step, so sound ranges were refused. The simulator's `TestAgeing` and `TestDownsampling` showed it.
A step that the table joins to is now no evidence: `TestTheStartsOfJoinedWindowsShowNoLength`.
Two of 150 fresh seeds of each test still fail, on sparse hours that are taken for windows of five or nine. That refusal is open, and is kept because the wrong answer was worse: `TestKnownBugEvenlySpacedHoursPassForLongerWindows`.
