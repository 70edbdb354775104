# A bad run was never quarantined if each worker did one job

**Found by** a model that tried to break [the wait for a proven worker](broken-workers-were-believed-too-soon.md) on real processes. That fix caused it, and no release has it.

**How it showed.** Each worker did one job under its own name, as batch pods do. One run failed every merge, while another table committed once a second. After 35 failures in 110 s the run was still tried every 4 s.

**Cause.** While commits came, a quarantine waited for the word of a worker that had committed. No such worker ever asked for another job.

**Fix.** The wait ends once, for a minute, no commit has come from a worker that was given a job after an earlier one.
A first fix went by each worker's second commit. Another model, on real processes, showed that batch workers with two slots make one and still never come back.
A plain limit on the wait was considered and not tried: it would let broken workers have sound runs quarantined whenever the sound workers have a backlog.

**Cost.** Among such workers, a quarantine can be a minute late after a change of leader or a lull. Broken ones among them can have sound runs quarantined, as in earlier releases.
So can broken ones in a fleet whose jobs take minutes, from a minute after a new leader's first commit until some worker commits twice.

**Tests.** `TestABadRunIsQuarantinedThoughEachWorkerDoesOneJob` and `TestABadRunIsQuarantinedThoughEachWorkerDoesOneJobInEachOfItsSlots`. `TestBrokenOneJobWorkersQuarantineNothingBesideASoundOneThatStays` guards against ending the wait too readily.
`TestKnownBugBrokenWorkersQuarantineRunsBesideSoundOnesThatEachDoOneJob` is the expected failure for the cost.

**Later.** [Setting a run apart no longer calls it bad](../an-uneven-fleet.md). That replaced the rules for a quarantine here, and the expected failures now assert that none happens.
