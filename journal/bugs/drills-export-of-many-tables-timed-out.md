# A drill's export of many tables ran out of time

**Found** by a model, testing real programs with 1,200 tables and no fault.

**Cause.** Each table's call waits for a stamp of the parent before its mark, and for one after. The waits shared a lock, so a call that came just after one began waited that out before its own. Four stamps take longer than the default `--timeout` of 15 s.

**Fix.** Calls that come within 250 ms share a wait, and later ones start their own at once. A call needs two stamps, about 9 s.

**Cost.** One listing more for each table and wait.

**Test.** `TestADrillsExportsDoNotQueueForTheirParentsStamps`.
