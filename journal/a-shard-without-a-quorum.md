# A shard without a quorum

**Decision, which stands.** A node stays in service while it reaches as many shards as any other does, and every shard keeps a copy of the credentials.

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

They lived only in shard 0, and a node distrusts its list after 10 s, so the loss of that shard stopped every client but the root: after 10.7 s, on real processes.
We first wrote that down as a limit. Something has to give: if a shard serves without hearing from shard 0, then shard 0 cannot acknowledge a revocation without hearing from that shard.
Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Trust the list while any shard answers | Shard 0's majority may be alive beyond a partition, and acknowledging a revocation. The bound on a revocation would be gone. |
| Trust it while a majority of all members vouch for it, and acknowledge a revocation only once a majority have it | It looks safe, since the majorities meet. But members without shard 0 would need the list on disk, and it does not help six nodes that lose three. |
| The other shards keep only revocations | A node that restarts without a replica of shard 0 has no list. A mistyped name, revoked in the outage, would kill a later credential of that name. |
| Send both commands to every shard, as for settings | Two admins could give one name different secrets in different shards, and a late creation could land after its revocation. |
| **Shard 0 decides, and the others keep copies that only ever move towards revoked** | A revocation is acknowledged once all have it, so any one shard can confirm a list. Copies commute, so nothing orders them. |

A node still reads only shard 0 while that answers within 1 s, so a healthy cluster pays nothing. Three rules cover copies that differ:

- **A credential that the copies lack is "unavailable", not denied and not accepted.** Those shards could not revoke it, and a worker that is denied exits. So creation need not wait for every shard.
- **A revocation goes to the shards that are up, even without shard 0.** Otherwise the outage would leave credentials that work and cannot be ended, which is worse than before.
- **A node never forgets a revocation that it has seen, and repeats it to a list that lacks it.** Otherwise shard 0's return would bring the credential back.

**The price:** with any shard down, a revocation takes effect but is not acknowledged. Before, only shard 0 mattered for that.

On six real processes with two killed, all four others served an admin and a worker after 11 s, one of them restarted meanwhile. A revocation then held on all four
within 6.0 s, counting the test's two calls of 3 s each, and on the two others 0.9 s after they came back. That is one run, on a busy machine.
