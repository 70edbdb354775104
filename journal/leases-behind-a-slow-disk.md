# Held leases ran out behind a slow disk

**Decision, which stands.** Renewals go ahead of other commands, a client limits its resends, and a new leader waits briefly before it expires a lease.

A burst on a saturated disk had a held, renewed ingest lease judged late, and left no logs. Chaos never showed it: it holds about a thousand leases at most, and the burst holds 40,000.
A throwaway program held 40,000 leases through the real client, slowed every sync for 40 s, and counted.

| Clients, sync | Renewals sent, and answered | Changes of term | Leases lost |
| --- | --- | --- | --- |
| 12, 700 ms | 1,234,557 and 171,361 | 4 | 10,014 |
| 4, 300 ms | 689,978 and 266,032 | 6 | 17,960 |

The lease clock was not at fault. There were four causes.

1. **Renewals outran the log.** They took turns with everything else, 2,048 to an entry: under 7,000 a second at 300 ms, against 12,000 due.
2. **The client multiplied them.** It resent each after 1, 2, 4 and 8 s. The copies filled the session, the node stopped reading, and the client moved on and sent everything again.
3. **A change of leader dropped the queue** that had spared the overdue leases, and the new leader's first entry expired them.
4. **Renewals waited behind results** when one client had more than a session takes.

For the first two we built each fix alone and both together, and ran them side by side with 4 clients and 300 ms syncs, on idle cores.

| After 40 s | Sent | Answered | Moves to another node | Lost |
| --- | --- | --- | --- | --- |
| Before | 448,528 | 219,295 | 5 | 17 |
| The client resends at most 40 calls a second | 267,202 | 233,254 | 0 | 0 |
| Renewals go first, 32,768 to an entry | 511,753 | 489,403 | 0 | 0 |
| Both | 460,064 | 440,142 | 0 | 0 |

The first alone leaves the log behind for good, and the second leaves results to be multiplied, so we kept both (e8ca5a1, ea399db). With both, 12 clients at 700 ms lost
none, nor did one client whose leader was killed. For the third cause, a new leader expires nothing for 250 ms, while doors resend. Leaders that each last less
than that [add up](bugs/quick-failovers-keep-a-dead-lease.md).

We rejected stopping the clock while the log is behind: in lasting overload no dead lease would end and no garbage would go.

The fourth hid at first. One client's 40,000 results all committed, with no renewal answered for 15 s, probably because its moves between doors put them all in the leader's
queue. With 100,000 results and 400 ms syncs, 17,804 were late. The client now keeps at most half a session's worth unanswered and lets renewals pass (5522ee9): none were late.

Each cause has a test, in `internal/shard/leader_test.go` and `client/session_test.go`.
