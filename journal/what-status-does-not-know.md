# What status does not know

**Decision (stands).** The overview says how many shards it lacks, and how many it has no leader's count for. Every view takes "unknown" from those two numbers.
Whether a backlog has a worker, and how fast it falls, are worked out once, in the overview.

## The problem

A model that tried the dashboard as an operator found six false statements. They had four causes.

| Shown | Cause | Now |
| --- | --- | --- |
| "Live size 0 B" with no quorum; a pause that "ended" and "began" in an outage | Only a leader counts sizes and pauses, and a missing count was a 0 | `counted` in a shard's status. A warning ends only in a reading that could have shown it. |
| "Healthy" beside a worker of other tables; 3.4 minutes to go, not 16 s | Leaders know backlogs and doors know workers, and only formats were joined | Leaders split their backlog by format and pool |
| A quarantined job in no list | Each shard's list was cut by age, and the first shard's filled the answer | Failing jobs are ranked in each shard, and again across shards |
| 6 to 35 minutes to go, for jobs of 30 s | A rate of 10 s sees a whole wave of commits, or none | The span covers four jobs of each busy slot, from one commit to another |

Leaving out uncounted gauges showed a seventh: `/metrics` read the shards' figures before it asked for their count. So every scrape had the sizes of the request before, and the first had zeros.

## Options

- **Pools from the credentials.** Every shard has them, so no second request is needed. But a poll may name any narrower prefix, so the guess was wrong.
- **Every ready table's name in the answer.** It grows with the tables. The overview instead asks a second time, with the prefixes of the workers that it found, and only if some worker has one.
- **A longer fixed window for the rate.** It would be slow to follow a backfill of short jobs, and still too short for jobs of ten minutes.
- **The fall of the backlog over the long span.** A backfill that arrives in the span's first seconds would read as growth for minutes. Falls are taken over the long span, and rises over the last 10 s.
