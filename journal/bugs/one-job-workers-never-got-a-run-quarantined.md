# A bad run was never quarantined if each worker did one job

**Found by** a model that tried to break [the wait for a proven worker](broken-workers-were-believed-too-soon.md) on real processes. That fix caused it, and no release has it.

**How it showed.** Each worker did one job under its own name, as batch pods do. One run failed every merge, while another table committed once a second. After 35 failures in 110 s the run was still tried every 4 s.

**Cause.** While commits came, a quarantine waited for the word of a worker that had committed. No such worker ever asked for another job.

**Fix.** The wait ends once every commit for a minute has been its worker's first. A worker's second commit brings the rule back.
A plain limit on the wait was considered and not tried: it would let broken workers have sound runs quarantined whenever the sound workers have a backlog.

**Cost.** Among such workers, a quarantine can be a minute late after a change of leader or a lull. Broken ones among them can have sound runs quarantined, as in earlier releases.
So can broken ones in a fleet whose jobs take minutes, from a minute after a new leader's first commit until some worker commits twice.

**Tests.** `TestABadRunIsQuarantinedThoughEachWorkerDoesOneJob`. `TestBrokenOneJobWorkersQuarantineNothingBesideASoundOneThatStays` guards against ending the wait too readily.
`TestKnownBugBrokenWorkersQuarantineRunsBesideSoundOnesThatEachDoOneJob` is the expected failure for the cost.
