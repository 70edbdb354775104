# Large values that small ones overwrite stay (partly open)

**Found by** a model, in a test of rows on real processes.

**How it shows.** 100 of 1,000 rows have 100 KB each, and are overwritten by 20 bytes. The quiet cell keeps 10 MB for 25 KB of live rows. It merges once the newer runs add a quarter in rows or in their own bytes.

**Cause.** The catalog knows a run's rows, bytes and key range, and not which rows it hides.

**No planner can fix it.** Take two cells with the same first run, in which one row has most of the bytes. Each gets a small row: the first for that row's key, and the second for a new key. The catalog has the same
counts of both and cannot tell which key was the large row's, so it treats them alike. The first must be merged. If the second is too, and gets another such row each time that it is quiet, its whole size is rewritten for each row,
and promise 14 also keeps rewriting in proportion to writes. Declaring each file's largest row would not help, since the two have the same.

Only something that reads rows can tell them apart: a new kind of job that measures what is hidden and rewrites nothing, or a writer that looks up what it overwrites. Either is a change to every format's plug.

**Failed attempt.** Merging all of every quiet newest-wins cell mends this case. A trickle of 10 KiB files beside a run of 900 MiB then had each byte rewritten 92,000 times, and `TestATrickleDoesNotRewriteALargeRun` failed.

**Second attempt.** The counts do show when sizes differ widely. A run whose rows average under a quarter of the oldest run's was treated as a delete is, so its cell merged once in each purge period.
That freed this case, but a trickle of 400 bytes then rewrote a run of 10 MiB twenty times, and promise 14 had to be weakened to allow it.

**What was done.** Such a merge is a *probe*, and its run remembers it. There is no other until a merge adds a quarter to that run, so writes pay for each probe, and promise 14 has its old words again. The same trickle now rewrites the run once.

**Still open.** If the new rows are a quarter of the average or more, or the cell has had its probe, the proof above stands. `tamp table merge` frees the bytes.

**Tests.** `TestLargeValuesThatSmallOnesOverwriteGoWithinThePurgePeriod`, `TestATrickleOfSmallRowsRewritesALargeRunOnceForEachQuarterThatIsWritten`, `TestKnownBugAFewLargeValuesStayIfTheyBarelyRaiseTheAverage`.
