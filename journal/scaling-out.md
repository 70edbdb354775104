# Scaling out

**Problem.** Every door talks to every shard, so the links grow with the square of the nodes, and each carries smaller batches. The target was for nine coordinators to do 2.4 times the best `cycle` rate of three.
[They do 2.0 times](../docs/scaling.md#the-scaling-curve), or 2.1 without a run's start and end. Nine processes on one machine, a core each, had given 1.9 and 2.2.

## Where the rest goes

Runs of 10 s on the same nine machines, in steady jobs a second, one each:

| | Three separate clusters of 3, at once, 12 shards each | One cluster of 9, 18 shards | Over the mean of the three |
| --- | --- | --- | --- |
| Tables skewed, as by default | 79,078; 58,688; 66,222 (24 shards) | 158,246 | 2.3 |
| Tables even | 81,046; 71,325; 72,910 | 182,180 | 2.4 |

Shards are placed on fixed threes, and tables by hash. So nine machines go at the pace of the three that are slowest or have the hottest tables, while on three every machine has every table. The skew alone cost 13%.

| CPU of all the coordinators for each job, µs | 3 nodes, 6 shards | 9 nodes, 36 shards |
| --- | --- | --- |
| In all | 190 | 235 |
| Applying entries | 79 | 87 |
| Allocating, partly within the other rows | 22 | 30 |
| Collecting garbage | 8 | 13 |
| Reading and writing sockets | 6 | 11 |
| Encoding for peers | 3 | 8 |
| Leaders' reports to doors | 1 | 4 |

No one thing grew much. We expected the links, and they are a third of it. The machines' tunnels and kernels took about 100 µs more for each job on nine, and 55 on three, which real network cards should shrink.

| Option | Gain | Why not |
| --- | --- | --- |
| More shards for each node | 9 shards did 118,000, 18 did 146,000 and 36 did 147,000 | It is in the sizing guide. |
| Fewer connections from the labs: 9 each, not 20 | None: 160,729 steady, with 27 shards | |
| Let a busy link wait, to send larger parcels | About 4%, by estimate | Not worth a second path. |
| Clients that call each shard's leader | At most the 14 µs of the last three rows, and the tunnels' share | Clients would have to know shards. |
| Move tables between shards by load | Up to 15% | A table's id names its shard, and moving one needs a commit across two groups. |

None of the last three was built. **The target is missed.**

## What separate machines found

Neither is a broken promise, and neither can show on loopback with a fast disk.

- **A second snapshot.** An empty node took 76 s to catch up at the design tier. It asked the others to keep their logs only while it copied. Storing one shard's copy then took 11 s, a Hold lasts 3 s, and the leader trimmed.
  It now renews the Hold until the write ends. The new test shows that a member with an intact disk had the same gap. That did not meet the target: a repeat needed no second snapshot, and took 94 s.
- **A client that stayed away.** Chaos passed, but its slowest listing took 111 s where the machine had been gone for 71. A client that knew one address kept its old connection, and TCP's retransmissions were by then a minute apart.
  The socket now gives up after 10 s without an acknowledgement. After a cut of 62 s, the old client was answered 12 s after the mending, and the new one in under 1 s.

**Not traced.** Why two copies from one busy donor took 30 to 66 s, when one from the other took 6 s; that is most of the catch-up. The soak's seven windows over 250 ms; the worst came with the data folder's highest peak, which suggests snapshots saved together. And in the catch-up with six shards, two copies from one donor were given up for another, yet ran to their end.

**Our own slips.** The first burst lost its report: the power loss came late, and the lab's last status call met the node as it came back. Its log shows all jobs done. The lab now waits for such a node.
