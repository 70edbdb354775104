# Jobs started seconds late after a change of leader in a large shard

**Found by** a model, in a run with 20 million files, where starts were 1 to 26 s late and leaders moved often.

**How it showed** in a quarter of that cluster, with shards of the same size: three nodes, 6 shards, and `tamp-lab bench scale --scale 0.25 --big-files 8000000 --rate 8000 --duration 100s`. One node was paused for 0.7 s every 30 s.
Starts were late at the start of the load, and for seconds after each failover and each move of the balancer. Snapshots and Go's collector made none late.

**Causes.** There were three, and none was a stall of the loop.

1. A new leader's scan makes every cell ready that may have a job. There, each had full runs that the workers could not merge. Only a table that used up a step's looks by itself was searched in the background.
   So claims cleared thousands of small tables at 256 cells for each round trip, and real jobs queued behind them.
2. A job that the last leader had left waiting was found only when the scan reached its cell.
3. So was that of a cell which fell quiet meanwhile. A model found this one by reading.

**Fix.** Once claims run out of looks, every table that they meet goes to the background search, and they look only at cells that have just changed.
Every replica remembers its last 1,024 cells that filled a block or had runs freed, and a new leader scans those first.
It also remembers when up to 65,536 cells will fall quiet, and a new leader scans each of them then. The runs below were made without that.

| One run each, on 20 shared cores | Start p99 | Slowest start |
| --- | --- | --- |
| Before | 1,090 ms | 3,931 ms |
| After | 68 ms | 505 ms |

After the fix, one node with all 20 million files, 24 shards and a heap of 7.8 GiB carried 5,000 jobs/s for two minutes. Its slowest start was 464 ms, so a heap of that size makes none late by itself.
That run was stopped before its final check, at the disk space that it was allowed. The run on three machines has not been repeated.

**Failed attempts.** A search that began with a table's latest cells found one at every step, which handed the table back to the claims, to use up their looks again. And searching tables that had no ready cell never ended.

**Since replaced.** A snapshot did not say which cells would fall quiet, so a leader that had just loaded one found them only by its scan. [An index](../planning-from-an-index.md) now does, and replicas keep no such list.

**Cost.** Followers note two cells for each job.

**Tests.** `TestAJobWaitsBehindNoTablesThatHaveNone`, `TestANewLeaderStartsWhatItsPredecessorLeftBeforeItsScanEnds` and `TestANewLeaderFindsACellThatFallsQuietBeforeItsScanEnds`.
