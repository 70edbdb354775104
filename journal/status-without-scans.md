# Status that costs the commit path nothing

**Decision, which stands.** Status reads counters and small indexes that the commit path keeps up, and never scans the tables.

**The problem.** A dashboard asks every second for the worst tables, the workers and the failing jobs, and a shard has one goroutine.

**The worst tables.** A heap would cost every commit a reorder. A scan in slices costs 200 visits to the loop at 100,000 tables, each behind a batch.
So tables are grouped by the bit length of their backlog, and move only when it doubles or halves. A query compares at most 1,024 from the highest groups, so among more than that
it may miss a table by a factor of two. With one table's diagnosis, it took 19 µs at 100 tables and 23 µs at 100,000 (`go test ./internal/dispatch -bench StatusOfManyTables`).
I built only this one. Failing jobs have an index of their own; listing them used to sort every running job.

**One call gathers the cluster.** The first `tamp status` asked each member itself. A browser cannot, and the addresses may be stale, so the node does it, and the CLI, the dashboard
and `ok-to-stop` share the result. The price is that a cut-off node sees everyone else as down. So the CLI prefers a node that is ready.

**"Why is this not merging?" runs the planner**, on the leader, rather than restating its rules. My first version also reported any resting hint, and told of three equal runs
both that a job was ready and that they were too unlike to merge. A hint keeps resting when more runs arrive, so it is now judged again.

**The backlog alone is a bad signal to scale on.** It counts runs that wait out their quiet time, so a fleet would never shrink. The recorded signal counts only shards that have a job on offer.

**Start delay** is the age of the hint that a job came from. Under a backlog a hint can be older than the job's last input, so it errs on the long side. The exact figure would need a time in every run.

**A run's build** is a number in the shard's list of builds: one byte a run for the first 127. The name itself would add 10 to 40 bytes. Keeping it with the verdicts would lose it after ten minutes.

**Blocking a build is a setting, and retrying is cancelling.** A new log command could end a build's leases in one step. But cancels were already simulated, checked and safe to repeat, so the command sets
the block and then cancels. A result may commit between the two, and then names its build. A blocked poll is throttled for 2 s, since "no job" would bring it straight back.
