# Crowds and floods at the door, and when a client leaves a node

**Decision (stands).** While leaders are short of CPU, requests for tokens wait in the door, and sessions take turns. Rationing lasts for as long as callers want more than the ration.
A door bounds the requests for leases that wait for one table, one client and one session. A client leaves a silent node after 350 ms, 750 ms or 1.5 s, by how the nodes have behaved lately.

## The ration

The door used to refuse what was over the ration, and the refused came back after a random wait. Nothing kept their order, and one ingest waited 5.7 s.
The test is 900,000 writers in 50 clients, beside 3,000 slots, on coordinators of one core. Each row is one run, in windows of 10 s. The machine's load and the apply changed between rows.

| | Jobs/s in each window | Worst commit p99 |
| --- | --- | --- |
| Refusals | 6,800 / 9,200 / 8,000 / 6,000 | 3.1 s |
| A queue (58be94f) | 6,900 / 6,400 / 4,600 / 800 | 9.0 s |
| **The queue, which keeps rationing while anyone waits (696183f)** | 7,300 / 10,200 / 8,700 / 8,500 | 1.2 s |

The plain queue was worse, which we had not expected. A refusal had also told the client to halve its next block. Without that, clients asked for 8,192 tokens, and 2 s after the overload every waiting
request was granted in full. The nodes then stalled, clients moved and resent, and that stalled them further. Now the ration grows by a quarter at each sweep, and a client sizes its next block by what it got.

With the later, cheaper apply, 900,000 writers got 9,600 / 12,100 / 19,000 / 7,700 jobs/s at a p99 of 2.1 s or less, and 10,000 writers got 11,300 to 13,700 once all had joined.
The first release's client got 10,600 to 13,500 at 1.1 s. Leaders did change in these runs: the balancer moved them, and on starved nodes a handover sometimes became an election.

## A flood of requests

48 sessions asked for pins of one table and never read. Each session was bounded, but together they held the leader's loop for 4.8 s, mostly in refusing them, and admission then refused the whole shard.
A bound at the leader would still have cost it a refusal for each. So the door counts what waits at each leader by table and by client, and a session's own goroutine refuses past 4,096.
In one run of the same test on one machine, the slowest start was 174 ms.

Without credentials, nothing in a lease said whose it was, so a client that leaked leases over many tables stopped everyone. A request for a lease now carries a hash of the client's name as its owner,
marked so that it gives no right. That needed no new stored field, and results carry nothing more.

## Leaving a silent node

| Rule | |
| --- | --- |
| Always 750 ms | Commits stall for 800 ms when a machine freezes. |
| 350 ms if results wait and the next node answers a ping (f48d00f) | On starved nodes, 350 clients moved 690 times in 20 s, where they had not moved at all. Some node is always prompt by chance. |
| **The same, only if no call has waited 150 ms in silence for 10 s; and 1.5 s after a silence of 400 ms** | 1 move in those 20 s, with the first half of the rule. Later and faster runs had 130 to 1,500 in 40 s, in a few bursts, when a node stalled for longer. |

When a leader was paused, commits stalled for 377 and 423 ms. A listing leaves after 450 ms. Other calls outside a session still wait 750 ms, since a change that is left may have an unknown outcome.
