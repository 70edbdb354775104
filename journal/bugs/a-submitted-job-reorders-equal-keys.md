# A submitted job reordered equal keys of an append-only table

**Found by** a model that tested the clients on real processes.

**How it showed.** A planner submitted the first and third of three runs, and a scan of one key gave 1, 3, 2.

**Cause.** Only a newest-wins table demanded adjacent inputs, and a job's output takes its first input's position.

**Fix.** From level 2 a job may pass over a run only if that run's key range meets no later input's. Jobs that break this are cancelled as the level rises.
Demanding adjacent inputs always was rejected, since it would stop planners whose jobs do no harm.

**Cost.** Such a planner gets a conflict, and must give adjacent runs.

**Test.** `TestScripts/level1-equal-keys.txt`.
