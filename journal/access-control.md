# Access control

**Decision, which stands.** Members prove themselves with a key of their own. Clients hold a random secret, whose digest each node looks up in its copy of a replicated list.

A node beyond loopback was either refused or open to all. It needed encryption, proof of membership and revocable roles,
with no cost for each job, and with a way in when the cluster is down. Only the chosen design was built; the options below
were rejected by argument, not by measurement.

## Who is a member

| Option | Why not |
| --- | --- |
| One authority signs nodes and clients, and a name in the certificate marks a node | With an operator's own authority, whoever can get that name signed is a member. Browsers are asked for certificates. |
| Check each peer's host against the genesis | A replacement at a new address would need every node to change |
| **A key of the members' own, chosen by TLS server name** | Chosen. All members share it by default, so replacing it takes three rolling restarts. |

A connection that proves that key goes to a second gRPC server. The clients' server has no peer service, so no mistake in a
table of roles can let a credential pass as a member. Relayed reads are checked once, at the node that the client called.

## What a client holds

Client certificates or signed tokens need no list to be accepted, but revoking them needs one anyway. So a credential is 32 random
bytes, and the list holds their SHA-256. The client makes the secret and sends the digest: a retry is then the same request,
and no secret enters the log. Names are never reused, so a delayed creation or revocation cannot undo a later one.

Browsers use Basic authentication. A login page would have needed a cookie, and cookies go to every port of a host.

## How a node learns of a revocation

| Option | Why not |
| --- | --- |
| A linearizable read for each call | A quorum round trip for each call |
| The node's own replica | A node that is cut off never hears. One without shard 0 has no list. |
| The list in every shard, read from a local replica | A node may hold no shard at all |
| **A copy, confirmed every 250 ms and distrusted after 10 s** | Chosen |

Ten revocations on three real processes reached every node in 45 to 264 ms. The loss of shard 0 at first stopped the clients of every
shard; [the others now keep copies](a-shard-without-a-quorum.md#credentials). A node that reaches none answers
"unavailable", never "denied": a worker exits when it is denied. The root credential is a digest in each node's folder, so
init and override need no list.

The first version gave the node's own replica 500 ms, and then each other replica 400 ms in turn. Reading it again showed that a
cluster whose reads all take longer would lock its clients out after 10 s. Now the reads race, and have 4 s.

## Cost

The check runs once for each stream. Each call of a session then costs one comparison, or one type switch.

`tamp-lab bench cycle --jobs 100000`, three runs of each in turn, on 16 cores of a machine whose load average was above 100.
Rates there mean little; CPU time is steadier.

| | Coordinators' CPU for each job, µs | Jobs/s |
| --- | --- | --- |
| Before (4b76257) | 327, 298, 327 | 11,013, 9,866, 9,083 |
| After (49306f0), no TLS | 326, 330, 305 | 10,272, 8,502, 14,620 |
| After, `--tls` | 339, 325, 313 | 9,080, 9,160, 14,968 |

The differences are within the noise, which is about a tenth.

## Failover with TLS on a starved machine

Three runs of `tamp-lab bench failover --tls` (kill, pause, cut) shared their cores with each other and a load average above 100.
They finished, but stalled for 43 to 57 s, and their logs were not kept. The suspect was the 10 s bound, so the kill was run
with and without TLS side by side:

| Cores for both runs | Longest stall with TLS | Without |
| --- | --- | --- |
| 16, busy | 2.0 s | 1.3 s |
| 4, busy | 13.3 s | 7.4 s |

In the run on 4 cores no node distrusted its list, and the open cluster stalled too, so starvation explains much of it. Why TLS was slower
in both pairs is not known. One guess is the handshakes of clients that reconnect.
