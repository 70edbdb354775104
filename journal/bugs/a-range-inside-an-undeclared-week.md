# A range that started inside an undeclared week lost rows (partly open)

**Found** by a model, in a test of the real programs.

**How it showed.** A scan from the middle of a week gave 2 rows of 3, with no error.

**Cause.** The length that is inferred for a table that declares none was cut to a day, or a part of an hour.

**First fixes.** Windows that were whole weeks apart were weeks, and any other step counted once it occurred twice. That took the starts of joined windows for the table's own step.
With those left out, 2 of 150 fresh seeds of `TestAgeing` and `TestDownsampling` still failed, on sparse hours that passed for windows of five or nine. Months and a first day still passed in silence.

**Fix.** [No rule can be right in both cases](../cells-that-lose-rows.md#what-cannot-be-had). UTC weeks and months are refused. Any other start that the windows do not clear is answered with a doubt, which clients show.

**A second try.** A model found that declaring 31 days for months ended both the refusal and the doubt. A length that is no tie now only bounds the doubt. And a deletion of rows from inside a window left that window alone, so the command and Python now list its cells first.

**A new design.** The guess still refused sound ranges, and a declared 31 days refused 1 March. [The rows' own times now decide](../cells-that-lose-rows.md#rows-before-guesses), where files record them. What stays open is tables whose files do not.

**Cost.** Such a listing passes over the cells around its start up to three times, and stops at the first two windows that clear it. If the eight days before do not settle it, it looks two years back.

**Tests.** `TestARangeThatStartsInsideAWindowIsRefused`, `TestNoStartInsideAnUndeclaredWindowPassesInSilence`, `TestNoStartOfAnHourIsRefusedHoweverFewHaveRows`, `TestTheStartsOfJoinedWindowsShowNoLength`.
