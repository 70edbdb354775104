# Giving PostgreSQL Tamp's protocol

**Partly overturned.** A PostgreSQL peer is still given Tamp's own protocol, so that a gain is not credited to Tamp unfairly. The headline now uses [a stronger schema](baseline.md).

Tamp sends a slot's result and its next poll together, so a job costs one durable round trip. The batched
PostgreSQL peer paid two. That gain is open to any store, so a ratio against the old peer alone would credit
Tamp's design with something that a PostgreSQL team could copy in a day.

`postgres-chained` calls `claim_jobs` and `commit_jobs` in one statement, through one batcher. With appended
versions no row is shared, so steps are spread evenly over the lanes, not by table. The schema, the settings
and the checks are those of `postgres`, which stays as it was.

Single runs of 160,000 jobs, 600 workers, 16 cores, while other work used the machine's other cores and its disk:

| Peer | Lanes | Jobs/s | Commit p99, ms |
| --- | --- | --- | --- |
| `postgres` | 8 + 8 | 24,542 | 23 |
| chained | 8 | 30,557 | 34 |
| chained | 12 | 37,766 and 27,599 | 35 and 38 |
| chained | 16 | 31,209 and 32,800 | 32 and 34 |
| chained | 24 | 32,119 | 32 |

The first round made 12 lanes look best, and the repeat made it look worst, so no count is shown to be best.
We took 16, which uses as many connections as the old peer.

Halving the round trips gave about 1.3 times the rate, not twice: PostgreSQL does the same row work either way.
Its commit p99 got worse, since a commit now waits for the next claim's work too, and all 600 workers are in a
commit all the time. Tamp's closed-loop p99 has the same handicap against the old peer.
