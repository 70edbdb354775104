# A shard without a quorum

**Problem.** The doors already served the other shards, and the simulator agreed. But a door said "elsewhere" whenever any shard was out of
reach, and then they all said it. On six real processes with two killed, ingests and jobs did go on, between moves. What failed was around them:
a slot could not close, because its decline waited for every shard, and the test hung there. By reading, `/readyz` also failed on every node, so a load balancer
would have dropped them all; `tamp worker` waited for a ready node; and each move left one more decline that could never be answered.

## Who should move

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Stay while the door reaches any shard | A door that is cut off from one leader keeps its idle workers from that shard's jobs, though another door could give them |
| The client tours the doors and settles on the best | Each language's client would need it, and probes gain nothing |
| Refuse calls for a shard that is out of reach | A result would be throttled, and a client that reaches both sides of a partition would never try the other |
| **Doors compare themselves** | A door tells each leader how many shards it reaches, and hears the best count back. It costs two numbers in messages that already flow. |

Counts cannot show a door on the far side of a partition. So a session whose call has waited 1 s for a shard that is out of reach is told
"elsewhere" all the same, and no other session is. A decline is answered without that shard, and the door delivers it later.

In 4 s without half the shards, the test's worker moved 4 times before and never after.

## Credentials

They live in shard 0, and a node distrusts its copy after 10 s, so the loss of that shard stops every client but the root: after 10.7 s, on real processes.
We left that, and wrote it down.

| Option | Why not |
| --- | --- |
| Trust the copy while any shard answers | Shard 0's majority may be alive beyond a partition, and acknowledging a revocation. The bound on a revocation would be gone. |
| Trust it while a majority of all members vouch for it, and acknowledge a revocation only once a majority have it | It looks safe, since the majorities meet. But members without shard 0 would need the list on disk, and it does not help six nodes that lose three. Not built. |

With three or five nodes every shard has the same members, so shard 0 rarely fails alone.
