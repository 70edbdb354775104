# A split among the members stranded healthy clients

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

**Fix.** Doors that relayed for each other would mend only partial cuts. Between clean halves, only a client can join the sides. A door already said which shards it misses, by their epochs.
While its door misses some, a Go client listens to every node. If none reaches all, it stays, and sends a copy of each such call through a session that reaches its shard. The call never changes sessions, so cancelling it is as before.

Polls take the sides in turn, and wait on all after 100 ms. Waiting on all from the start would grant nearly every poll twice during a backfill, and never leaving home would let one side's backlog starve the other's.

A plain call took a second or more at each node of the wrong side. A node now refuses it at once if it has missed that shard for a second. A batch could span both sides, and so never succeeded: it may now be answered in part.

One run each of `tamp-lab chaos --seed 2 --nodes 6 --shards 12 --rate 30 --fan-in 4 --tables 24 --crowd --only split --duration 30s`, on four shared cores:

| | Violations | Commit p99 |
| --- | --- | --- |
| Before | Of promises 7, 9 and 10 | 4.0 s on cold tables, in one window of 10 s |
| After | None | 0.32 s |

The first run with the fix had verdicts for tokens that were "never granted". A cancelled poll's grant was released without being shown to `Config.Observe`, which had been rare until then.

**Cost.** While a shard is down everywhere, each client keeps an idle session at every node.

**Tests.** `client/split_test.go`, and `TestEachHalfOfASplitClusterServesItsShardsAndNamesTheOthers`. The simulator's clients are its own, so it does not run this.
