# Thousands of clients that mostly wait

**Decision.** An idle Go client pings every 5 s. A connection that has failed dials again only when a call needs it, after a pause that grows with the outage.
A node computes only a few clients' TLS handshakes at a time. [The client's guide](../client/README.md#failover) has the rules.

## The problem

Each client pinged four times a second, so 5,000 that had nothing to do kept two cores busy. In an outage gRPC dialled every member every 400 ms, whether or not the client needed that member.
When the members came back, every client made a handshake with all three, and asked each for its status while they elected leaders.

The least that a restart can cost is one handshake for each client that has work, and none at once for the others. With a crowd of one, commits resumed 1.3 s after the launch, in one run on a busy machine.

## Options

| Option | |
| --- | --- |
| Raise gRPC's longest backoff | Not built. gRPC would still connect to all three members in the end, and a commit would wait out the same pause as an idle session. |
| **Drop a failed connection, and dial on demand** | The client chooses the pause for each call: 400 ms at most if a caller waits, and 1.6 s for polls and idle sessions. |
| An idle session leaves a node that says "elsewhere", and rests | Built first, and wrong. A writer is idle between two commits, so it left a sound node whenever one shard was down everywhere. A test caught that. A session now does so only after 5 s without work. |
| Bound whole handshakes | Not built. A few clients that send a hello and stop would hold every turn. |
| **Bound only the computing** | A turn lasts from a hello's arrival until the node next reads or writes. |

## Figures

`tamp-lab bench crowd --tls --outage 10s --duration 3s`: 5,000 clients, of which 1,000 poll, beside 500 jobs/s. The crowd and the three nodes shared 16 cores. The builds ran in turn, and every run was verified.

| | Before | After |
| --- | --- | --- |
| From the launch until commits resume, s | 3.9 / 2.5 / 3.0 | 1.0 / 1.8 / 0.9 |
| Cores of the three idle coordinators | 1.65 / 2.19 / 1.63 | 0.68 / 0.54 / 0.62 |
| Dials a second for each client, in the outage | 7.5 / 7.5 / 7.7 | 1.8 / 1.8 / 1.8 |
| Connections for each client, after the launch | 3.3 / 3.4 / 3.1 | 1.8 / 1.7 / 1.4 |
| Then 5,000 calls at once, s | 0.71 / 0.39 / 0.76 | 0.34 / 0.31 / 0.26 |
| Beside it, `cycle --ship --rate 500 --clients 600`: coordinators' µs a job | 6,400 / 5,900 / 5,300 | 5,800 / 5,300 / 5,300 |

The idle cores are the pings' gain, and the dials are the backoff's. We did not time the bound on handshakes by itself, so we do not know its share of the first row.

## What it costs

- An idle client learns of a silent node only from its next call, which then takes up to 350 ms longer, or 750 ms if no other node answers promptly. That was the worst case before, too.
- After a long outage of every node, a worker that only polls may return up to 2 s later than the nodes.
- A node at its limit of connections now closes idle sessions, which used to ping too often for that.

## What is left

Polls still ping four times a second, since a door gives jobs only to sessions that it has heard within 600 ms. A client's two timers still tick 20 times a second. The Python client is unchanged.
A crowd also asks for `Status`, which visited all 24 shards for each caller. Callers that ask together now share each shard's view, which we did not time.
