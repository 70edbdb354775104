# Checks that give way to the others timed out on a loaded machine

**Found** by a model, running all of CI at a load average of 130 to 180 on 32 cores. Three tests of the simulator, and the lint, passed their 10 minutes.

**Cause.** CI runs those checks at a low priority, so that tests with real time bounds keep theirs. The three tests had had 101 to 321 s of CPU by then, and one of them needs 489 s.

**Fix.** Those checks get 30 minutes, as the race detector's do. Their seeds, and their bounds in simulated time, are unchanged. A hang there now takes longer to report.

**Test.** None but CI itself, under load.
