# The lab paused merging before any job had ended

**Found by** CI, on a busy machine: "nothing was acknowledged for 30 s, with 1000000 jobs fed and 0 committed". A model traced it.

**Cause.** `scale --quiet-after` pauses merging after `--duration`, which the test sets to 1 s. The first ingests had taken 2.6 s, so no job had ended by then, and none could afterwards. The cluster was sound.

**Fix.** The load also goes on until one job has ended.

**Test.** `TestEveryScenarioRunsAndVerifies` has a case with a duration of 1 ms and slow syncs.
