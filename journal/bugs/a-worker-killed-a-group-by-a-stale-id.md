# A worker killed a process group by a stale id

**Found by** a model, by reading every place that sends a signal, in search of [three unexplained deaths](the-last-checks.md#left-untraced).

**Cause.** An `exec` merger's group was killed after its leader had been reaped. If the group was empty by then, its id was free, and a new process that led its own group could have it. Every child of our local clusters does.

**Fix.** On Linux the program stays a zombie, which keeps its id, until the group has been killed. The cost is a pass over `/proc` for each job. Other systems still have the gap.

**Test.** `TestAProgramKeepsItsIDUntilItsGroupIsKilled`.

**This probably does not explain those deaths.** It can only hit a process that started in the moment between the reaping and the kill.
The rest of the search found nothing. Local clusters signal through Go's process handles, and keep the thread to which `Pdeathsig` is tied. The browser's driver is killed before it is reaped, and `internal/procs` sends no signal.
