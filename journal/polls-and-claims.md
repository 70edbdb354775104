# Long polls, and grants that get lost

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

A decline can overtake the dead door's last claim, so the leader remembers declined claims for 30 s. That
is not replicated: losing it costs one lease's wait, never safety.

**Offers.** Planning is lazy, so the leader does not know how many jobs there are. Offering "backlog divided
by fan-in" would wake 20,000 waiters for one job, since most of a backlog is runs at rest. The offer is the
number of unexamined hints plus twice the grants in flight, and is made only once a real job has been found.
One hint that stands for a whole backlog then opens like TCP's slow start.

**Liveness.** A job goes to the session heard most recently, and never to one silent for 600 ms. A frozen
worker can still take a job in that window; `docs/guarantees.md` says so.

**Listings are not on the session stream**, as the design had them. A million files would stand in front
of results, and a stream of its own gives each listing gRPC's flow control for nothing.
