# `tamp scan` printed the time 24:00:00 as 00:00:00

**Found** by a model, in a test of the real programs with a file of DuckDB's, which allows that time.

**Cause.** A time of day was formatted as an instant, whose date was left out.

**Fix.** It is printed as `24:00:00`, and taken so as a key. It costs nothing.

**Test.** `TestScanShowsTheEndOfADayAsSuch`.
