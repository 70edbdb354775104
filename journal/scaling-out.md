# Scaling out

**The waits and the handing over of shards are gone**: see [shared rounds](rounds.md). The findings about real machines stand.

**Problem.** Every door talks to every shard, so the links grow with the square of the nodes, and each carries smaller batches. The target was for nine coordinators to do 2.4 times the best `cycle` rate of three.
At 2cef4ad they did 2.0 times: 146,000 jobs/s against 73,000, and 330,000 on `commit`. Nine processes on one machine, a core each, had given 1.9 and 2.2.

**Choice.** [At saturation](../internal/node/README.md#rounds-and-pacing), send fewer and larger messages (de1816e), and let a slow member hand its shards over (211770c).
Nine now do [2.3 times](first-release/scaling.md#the-scaling-curve) the work of three, on other and quicker machines. **The target is still missed.**

## Where the rest went

At 2cef4ad, in runs of 10 s on one set of nine machines, in steady jobs a second, one each:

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

## Options

Our reading: flat out, the writers pile up at the slowest member's shards. The other leaders then have time to spare and log tiny entries, and the slowest member, as a follower and a door, pays for each.
So four things wait or steer while doors are crowded: a door's **pause**, a leader's small **entries**, a client's small **frames**, and the **steering** of workers to their own node's shards.

Trial builds, which were not committed, switched each on or off. Nine machines, 27 shards, runs of 14 s, in thousands of jobs a second:

| Build | Runs | Decision |
| --- | --- | --- |
| Before | 188 / 200 / 194 | |
| Pause | 198 / 206 / 259 | Too little alone |
| A pause twice as long | 208 / 215 / 231 | The same |
| Entries and frames | 198 / 217 | The same |
| Pause and entries | 232 / 267 | |
| Those and frames | 227 / 319 / 241 / 252 / 256 | |
| All four | 320 / 268 / 274 / 247 / 273 / 231 / 295 | **Kept** |
| All four, and no cap on a table's share of an entry | 247 / 241 | No gain |
| All four; a slow member gives away all shards but one, from 4,000 commands | 252 / 309 / 291 | No clear gain |
| All four; it gives away every shard, from 1,024 commands | 308 / 331 / 310 / 302 / 312 | **Kept**, with more caution |
| That, without steering | 211 / 296 / 221 | |
| That, without steering and frames | 256 / 203 | |

The hash puts each run's hot tables elsewhere, so runs of one build differ by up to 40%, and neighbouring rows are not told apart. The machines also drifted: three did up to 146,000 at the start of the hour, and 101,000 at its end, with later code.
With 18 shards, all four gave 309 and 288 against 210 and 221. With 36 they gave little: 262 and 278 against 272 and 237.

What was kept differs from its trial in three ways, which we did not measure apart. It starts at 2,000 commands. A member gives its last shard away only after another, so one shard for each node moves nothing.
And shards come back after 30 s however busy the cluster is: a member that leads nothing has no pace to compare, so under lasting load one member could have ended up with every shard. In the design tier's soak, two handovers seen on one node came back after 30 s each.

Alternately, in runs of 20 s on a base of 2eae719:

| | Before | After |
| --- | --- | --- |
| Nine machines, 27 shards | 171,085 / 201,667 / 172,140 | 283,797 / 260,642 / 239,877 |
| Three clusters of three, 9 shards, once | 85,084; 96,017; 72,358 | 102,474; 100,766; 99,480 |
| `commit`, `cycle` and `cycle --rate 500`, by default, on one machine; medians of 9 | 82,577; 33,062; a commit p99 of 1.9 ms | 83,962; 36,293; 1.6 ms |
| `hot-table`, medians of 9: the volley, cold commit p99, cold start p99 | 85, 16 and 82 ms | 74, 15 and **102** ms |
| `failover`: the stall | 350 / 345 / 399 ms | 347 / 337 / 331 ms |

That was 2.6 times, but it did not last. At 6827410, nine did 211,375 and 227,840 with 27 shards, and three 89,914, 107,122 and 93,910 with 9, which is 2.3. We could not tell the machines' drift from the commits between.
Those five runs of nine had no throttling. Since 556b75e, which [stopped slowing ingests](table-turns.md) for another reason, every one has had some, and up to 3 s of waiting at its end. Without their starts and ends, the curve's runs give 2.3 too.

| Not built | Gain | Why not |
| --- | --- | --- |
| Fewer connections from the labs: 9 each, not 20 | None, at 2cef4ad | |
| Clients that call each shard's leader | At most the 14 µs of the profile's last three rows, and the tunnels' share | Clients would have to know shards. |
| Move tables between shards by load | Up to 15% | A table's id names its shard, and moving one needs a commit across two groups. |

**Wrong guesses.** We had put larger messages at 4%, from the links' share of a profile, and did not build them. That counted the mean machine, where only the slowest matters.
The pause alone then looked enough, from one run with 18 shards (296,000). And we suspected the cap on a table's share, since some labs ran at a fifth of the others' rate.

## What separate machines found

Neither is a broken promise, and neither can show on loopback with a fast disk.

- **A second snapshot.** An empty node took 76 s to catch up at the design tier. It asked the others to keep their logs only while it copied. Storing one shard's copy then took 11 s, a Hold lasts 3 s, and the leader trimmed.
  It now renews the Hold until the write ends. The new test shows that a member with an intact disk had the same gap. That did not meet the target: a repeat needed no second snapshot, and took 94 s.
- **A client that stayed away.** Chaos passed, but its slowest listing took 111 s where the machine had been gone for 71. A client that knew one address kept its old connection, and TCP's retransmissions were by then a minute apart.
  The socket now gives up after 10 s without an acknowledgement. After a cut of 62 s, the old client was answered 12 s after the mending, and the new one in under 1 s.

The slow copies and the soak's slow windows are explained in [Catching up](catching-up.md) and [Big state](big-state.md).

**Our own slips.** The first burst lost its report: the power loss came late, and the lab's last status call met the node as it came back. Its log shows all jobs done. The lab now waits for such a node.
