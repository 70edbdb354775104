# One shard for each member

**Problem.** The design had one shard by default. After the apply's cost was halved, one shard's goroutine still capped `commit` at about
1.7 times batched PostgreSQL, with most cores idle.

**Options.** Three rounds in turn on 16 idle cores, three nodes, metadata only; the last three columns are one run each.

| | `commit`, jobs/s | On 2 cores | Commit p99 at 500 jobs/s | Idle, cores |
| --- | --- | --- | --- | --- |
| 1 shard | 51,700 / 49,300 / 54,100 | 25,800 | 3.6 ms | 0.07 |
| **3 shards** | 67,800 / 78,400 / 84,200 | 22,300 | 3.5 ms | 0.10 |
| 6 shards | 84,900 / 81,200 / 83,900 | 14,700 | 3.2 ms | 0.15 |
| PostgreSQL | 26,800 / 35,100 / 33,700 | 10,700 | 3.8 ms | |

A fourth option was not built: applying one shard's tables in parallel. It keeps one log and whole batches. But tokens, leases and verdicts are
shared, so about 4 µs a job would stay serial beside the leader's own 3.5, each entry would fork and join three times, and every command
would need a prepare and a finish half. We estimated no more than three shards already give, for a core that is much harder to trust.

**Choice.** One shard for each member. The count cannot change after init, so a default that leaves room to grow is also the safer one.
Six gains a little on 16 cores and loses a third on 2.

**What it costs.**

- Every node leads a shard, so any node's failure stalls a third of the tables for an election. With one shard, one failure in three stalls them all.
- More syncs for each job, and more idle wake-ups.
- A claim for each shard in turn split every client message three ways. A session now stays with one shard for 50 ms. Jobs longer than that still
  see a new shard at every poll, and shorter ones share the shards by time.

These runs are all on one machine.
