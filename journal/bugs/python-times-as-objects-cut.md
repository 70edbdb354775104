# An append cut the times in a pandas column of objects

**Found** by a model, in a test of the real programs. A `Timestamp` lost its nanoseconds, and a `datetime` after a `date` its time.

**Cause.** Arrow gives such a column the type of its first value, with microseconds at most, and cuts in silence.

**Fix.** The append is refused, with the column and a value. Times inside lists and dicts are not looked at, and are what Arrow makes of them.

**Cost.** A loop in Python over each column of objects that holds times.

**Test.** `test_times_that_arrow_would_cut_are_refused`.
