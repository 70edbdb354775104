# Three ways in which a job waited beside idle workers

**Found by** three models, as testers, on real processes. The tests are in `internal/core/dispatch/starts_test.go`, and each failed before its fix. All three fixes are in the leader's planning, so none needs a level.

## A rewrite waited for good for a worker that cuts

**How it showed.** With only `--exec` workers, 7 of 9 new tables were not downsampled. One stayed so for 21 minutes, while status advised more workers. Deletions of rows had the same fault.

**Cause.** A new leader assumes for ten minutes that some worker honours cut keys, so it planned cuts. It asked whether to give up only when a claim met them. The table then left the queue, so no claim met them again.

**Fix.** A timer asks again. If the leader has never heard of such a worker, and no island is above an ordinary job's size, it gives up after 300 ms and plans without cuts. Larger merges still wait the ten minutes, and status now says so.

**Cost.** Just after a failover, while every worker that cuts is busy, another may get a rewrite as one job of up to 40 full sizes.

## A job waited ten minutes for a large worker that had left

**Cause.** The leader remembered only the most memory that any claim had declared, and took that worker to be busy for ten minutes.

**Fix.** It waits only for one that holds a lease of the shard, or has claimed within a lease's time. A job that cannot be made smaller still waits the ten minutes before its file is suspected.

**Cost.** A large worker that is busy only in other shards now counts as gone, so a job that it could have done later is split, and its rows are rewritten once more. Each claim writes one entry of a map.

## A quiet cell's new runs waited for an unrelated job

**Cause.** The rule for quiet cells gave up at any run that a job held.

**Fix.** The newest runs merge if trimming would have left that job's output out. If they would merge with it, they wait for it, since merging twice would rewrite the same rows for no fewer runs.
