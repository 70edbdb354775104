# Large values that small ones overwrite stay (partly open)

**Found by** a model, in a test of rows on real processes.

**How it shows.** 100 of 1,000 rows have 100 KB each, and are overwritten by 20 bytes. The quiet cell keeps 10 MB for 25 KB of live rows. It merges once the newer runs add a quarter in rows or in their own bytes.

**Cause.** The catalog knows a run's rows, bytes and key range, and not which rows it hides.

**No planner can fix it.** Take two cells with the same first run, in which one row has most of the bytes. Each gets a small row: the first for that row's key, and the second for a new key. The catalog has the same
counts of both and cannot tell which key was the large row's, so it treats them alike. The first must be merged. If the second is too, and gets another such row each time that it is quiet, its whole size is rewritten for each row,
and promise 14 also keeps rewriting in proportion to writes. Declaring each file's largest row would not help, since the two have the same.

Only something that reads rows can tell them apart: a new kind of job that measures what is hidden and rewrites nothing, or a writer that looks up what it overwrites. Either is a change to every format's plug.

**Failed attempt.** Merging all of every quiet newest-wins cell mends this case. A trickle of 10 KiB files beside a run of 900 MiB then had each byte rewritten 92,000 times, and `TestATrickleDoesNotRewriteALargeRun` failed.

**What was done.** The counts do show when sizes differ widely. A run whose rows average under a quarter of the oldest run's is now treated as a delete is, and its cell merges once in a purge period.
That frees this case, and any engine's that deletes by writing a small marker. A trickle of such rows costs what a trickle of deletes does, and promise 14 now says so.

**Still open.** If the new rows are a quarter of the average or more, the proof above stands. `tamp table merge` frees the bytes.

**Tests.** `TestLargeValuesThatSmallOnesOverwriteGoWithinThePurgePeriod`, `TestKnownBugAFewLargeValuesStayIfTheyBarelyRaiseTheAverage`.
