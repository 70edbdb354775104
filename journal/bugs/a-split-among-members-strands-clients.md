# A split among the members strands healthy clients (open)

**Found** by a model, in a fault test of real processes.

**How it shows.** Six members with three replicas were cut into halves for 40 s. Every shard kept a majority, and the Go clients reached all six.
About half the jobs never started beside idle slots, a busy client lost every lease that it renewed, and commit p99 was 12 s. That breaks promises 7 to 10. No data was lost.
Five members cut into two and three show it too, and so does the second release.

**Cause.** A client has one session at one door, doors do not forward through each other, and no door reaches every shard.

- A door cannot tell a split from a shard that is down, so it sends no idle poll elsewhere.
- A call for the other half does make it say "elsewhere". But no node is better, and answers for the near half keep coming, so the client stays 5 s and then takes the next address. Three such stays outlast a lease.
- The lifeline opens only when the session is silent.

**Attempts.** One run each, with 24 jobs, 24 leases and 120 commits a second.

| Change | Jobs not started | Leases lost | Commit p99, s |
| --- | --- | --- | --- |
| None | 11 | 24 | 11.8 |
| The lifeline takes "elsewhere" for silence | 11 | 0 | 11.7 |
| A client stays 1 s, not 5 | 13 | 0 | 4.3 |

Neither was kept, since both act where there is no split. The first would send renewals twice whenever a shard is down or [the nodes are starved](starved-nodes-delay-results.md),
and still loses the lease in the test below, whose first three addresses are in one half. The second fails `TestASlowClusterThatAnswersIsNotSentCopies`.
A fix probably needs a door to say which shards it reaches, and a client to keep a session, with polls, in each half.

**Tests.** `TestKnownBugASplitAmongTheMembersCostsABusyClientsLease`, `TestKnownBugASplitAmongTheMembersHidesJobsFromAnIdleWorker`.
