# A failing worker holds back as a whole

**Partly overturned.** The gate now shuts only for a store that is down. For failed merges the leader backs off from each pair of a
worker and a table: see [backing off by table](backing-off-by-table.md).

## The problem

Long polls give the next job to whoever is free, and a slot that fails at once is always free. In a store outage,
600 slots would spin through grants and releases, each a log write. A worker with a full disk or a broken merger is
worse: it outruns every healthy one and spends the attempts of sound jobs, until they are narrowed or quarantined.

## Options

| Option | Attempts in the first minute of an outage, 50 slots |
| --- | --- |
| Leave it to the coordinator's backoff for each job | Grows with the backlog, since there is always another job. Not built. |
| Each slot backs off, up to 4 s | Over 750, by arithmetic. Each slot also finds the recovery by itself. Not built. |
| **One gate for the worker** | 65 to 86, which the test asserts: one for each slot, then one every 2 to 4 s. |

The gate lets one slot through after each pause, and the first merge that works opens it for all at once. It needs no
probe of the store, so `worker.Store` stays at two methods. Slots that are already polling are left alone, so one
unreadable object does not idle a worker. It shuts at the first store error, and at the twentieth failed merge in a row.
Bad inputs do not count, because a cell of damaged files is not the worker's fault. Nor do invalid verdicts, so a merger
that returns wrong totals is slowed only by the coordinator's backoff.

## Who is at fault

The cause of a release decides what it costs, and a merger cannot be trusted to give it. A format's library may report
a failed read as a damaged file, and two such reports quarantine a sound one. So the task remembers any read or upload
that the store did not serve, and that overrides whatever error the merger returns. In the same way, any error after the
lease's context has ended is a hand-back.
