# Lost leases made jobs wait

**Found by** a model that compared the manual with the brief, and by one that tested a session which polls and never reads.

**How it showed.** After its third and fourth lost lease a job waited 1 s and 2 s beside idle workers. A client that polled without reading was given job after job, and held each for a whole lease.

**Cause.** A lease that ran out counted as a failure of the job, and said nothing about its worker.

**Fix.** There is no backoff after a lease that ran out: the lease has spaced the attempts already. The worker leaves every job to others for 150 ms, until it commits again or 10 minutes have passed.

**What has no fix.** The jobs that such a client gets before its first lease ends, or while no other worker is idle, still wait for the lease, and five lost leases still split a job. [The reasons](starts-that-no-safe-fix-bounds.md) are the same as for a worker that freezes.

**Cost.** A sound worker that lost a lease starts its next job in that shard up to about 250 ms later.

**Tests.** `TestAJobIsReassignedWithinASecondThoughFourWorkersLostIt` and `TestAWorkerThatLostALeaseGetsOnlyJobsThatOthersLeave`.
