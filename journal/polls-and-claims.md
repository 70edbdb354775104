# Long polls, and grants that get lost

**Decision, which stands.** A claim is named by its session and call. A client that moves declines its old session's polls, so a grant that was lost comes back at once.

**What others taught.** Temporal, Consul, SQS and Nomad agree on the shape: park a poll as a cheap waiter,
end the wait on the server, poll again at once after an empty answer, and wake one waiter for a job.
Amoro's reports show the faults: a poll that plans every table, or shares a lock with commits. Pyroscope
has no long poll, so a job waits up to 5 s. None of them promises that a job starts in 1 s even when the
grant's messenger dies, and Tamp does.

**Problem.** A grant is durable before it is sent. If the leader or the door dies in between, the job is
leased to nobody for 10 s.

| Option | Why not, or why |
| --- | --- |
| A short first lease, confirmed by a renewal | No claim ids at all. But the lease must outlast a client's 1 s hop to another door, so about 2 s, and a loaded worker that misses it loses healthy work. A job that kills its worker at once would also look like a lost grant. |
| The door releases a grant that the client does not acknowledge | It cannot know that the client did not get it, so it would end healthy leases. |
| The client's own claim id, reused through any door | Then two doors can hold one claim, and the one that cannot deliver releases the lease that the other did deliver. |
| **Claim id = (session, call), and the client declines its old session's polls** | A session has one door, so that door may safely release what it cannot deliver. A new leader finds the claim in the catalog. The client alone knows which answers it never saw. |

A decline can overtake the dead door's last claim, so [every replica](bugs/decline-lost-with-its-leader.md) remembers declined claims for 30 s. That
is in no snapshot: losing it costs one lease's wait, never safety.

**Offers.** Planning is lazy, so the leader does not know how many jobs there are. Offering "backlog divided
by fan-in" would wake 20,000 waiters for one job, since most of a backlog is runs at rest. The offer is the
number of unexamined hints plus twice the grants in flight, and is made only once a real job has been found.
One hint that stands for a whole backlog then opens like TCP's slow start, from a guess of up to 512 jobs.
From 1, it [made starts late on slow disks](a-late-start.md#a-fault-found-on-the-way).

**Liveness.** A job goes to the session heard most recently, and never to one silent for 600 ms. A frozen
worker can still take a job in that window; `docs/guarantees.md` says so.

**Listings are not on the session stream**, as the first plan had them. A million files would stand in front
of results, and a stream of its own gives each listing gRPC's flow control for nothing.

## Measured against backoff

In commit `eb6d945`, `TRADEOFF=backoff` has the leader answer each poll at once. After an empty answer the slot waits 100 ms, doubling
up to 30 s, less up to a half at random. The method is that of [group commit](group-commit.md#measured-against-the-alternatives); each cell lists three runs.
The machine was overloaded by other work, with a load average of 60 to 330 on 32 cores.

| `tamp-lab bench idle` | Design | Start p50, ms | Longest | Threads, without polls and with |
| --- | --- | --- | --- | --- |
| 600 slots, 3 s gaps | **Long polls** | 42 / 8.4 / 8.0 | 54 / 11.7 / 11.5 | 13, 13 / 13, 13 / 13, 13 |
| 600 slots, 3 s gaps | Backoff | 51 / 49 / 49 | 175 / 198 / 203 | 14, 14 / 14, 14 / 14, 14 |
| 4 slots, 10 s gaps | **Long polls** | 8.9 / 4.6 / 5.6 | 10.6 / 7.8 / 6.7 | 14, 14 / 13, 13 / 13, 13 |
| 4 slots, 10 s gaps | Backoff | 1,196 / 9,503 / 3,506 | 2,096 / 19,498 / 4,650 | 14, 14 / 14, 14 / 13, 13 |
| 600 slots, 20 s gaps | **Long polls** | 225 / 216 / 258 | 335 / 408 / 368 | 13, 13 / 13, 13 / 13, 13 |
| 600 slots, 20 s gaps | Backoff | 301 / 311 / 231 | 583 / 457 / 405 | 13, 13 / 13, 13 / 13, 13 |
| 4 slots, 20 s gaps | **Long polls** | 173 / 248 / 274 | 551 / 513 / 458 | 12, 13 / 13, 13 / 12, 12 |
| 4 slots, 20 s gaps | Backoff | 1,622 / 590 / 7,274 | 2,882 / 2,472 / 10,403 | 14, 14 / 13, 13 / 15, 15 |

A run has only 2 to 4 jobs. The rows with 20 s gaps ran all at once at the peak of the load, which explains their floor of about 200 ms.
The others ran without `bd20329`.

`tamp-lab bench cycle --rate 500`, with 600 slots:

| Added to syncs | Design | Start p50, ms | p99 | CPU, µs a job | Load |
| --- | --- | --- | --- | --- | --- |
| 0 | **Long polls** | 15.6 / 12.9 / 14.3 | 49 / 30 / 26 | 4,135 / 4,830 / 4,658 | 195 / 176 / 154 |
| 0 | Backoff | 19.5 / 16.6 / 22 | 50 / 46 / 59 | 4,508 / 4,476 / 4,226 | 195 / 176 / 155 |
| 4 ms | **Long polls** | 45 / 40 / 44 | 104 / 55 / 72 | 3,778 / 3,596 / 3,505 | 185 / 168 / 171 |
| 4 ms | Backoff | 45 / 42 / 48 | 99 / 69 / 83 | 3,859 / 3,680 / 3,551 | 177 / 161 / 176 |

- **Backoff leaves jobs waiting when few slots can take them**: up to 19 s with 4 slots, and its cap allows 30 s.
- **With 600 slots and jitter it does far better than we had assumed**, since one of them always wakes soon: about 50 ms against 8.
  Under steady load there is little between the two. We did not measure a burst that meets a sleeping fleet.
- **600 parked polls added no thread**, and the busiest node used 5.5 to 5.9% of a core with them against 6.2 to 8.0% with backoff.
  We did not build a thread for each poll.
- Long polls cost the claims, declines and offers described above. Backoff would need declines too, but no offers.

## Claims are counted by format

A door claims no more jobs than are on offer, but it counted its claims for all formats together. While one format had a backlog, another's single job was never claimed: [the audit](audit.md) saw it wait over 10 s beside idle slots.
Each claim now counts against the offer that it was made for. Chaos has one format, and so could not see it.
