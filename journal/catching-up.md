# Catching up, and starting cold

**Decision, which stands.** A replica that is far behind copies its donor's present state from memory, not the donor's last snapshot.

**Problem.** At the design tier on three machines of 8 cores, with three shards, an empty node took 76 and 94 s to catch up, against 60. The slowest commit meanwhile took 1.1 to 1.2 s, against 1.
A cold restart took 21.4 s, against 20. Two copies from one donor took 30 to 66 s where one from the other took 6, and we did not know why.

## Where the time went

We repeated the run with each machine's CPU and traffic recorded. The machines lost up to a core to their hosts' other tenants.

- **The slow donor was out of CPU.** It had taken over the dead node's shard, and sent 80 to 100 MB/s in all. Its two copies took 28 and 33 s, and the other donor's 8 s. We had suspected the copy's flow control.
- **The copy was the smaller part.** A snapshot file is up to half its own size behind the log. That tail was then copied, stored and replayed, while more arrived.
- **Replay is only twice as fast as the load**, about 15 MB/s for a shard, so a second of lag takes a second to win back. We guessed that decoding was the cost. It is cache misses in the catalog's trees.
- **The stall was the kill, not the catch-up.** A killed process keeps its sockets open until the kernel has freed its memory. That took 0.8 to 1.5 s with small pages, and 85 ms with huge ones.
  So its clients met silence, and waited their full second.

## Options

| Option | Result |
| --- | --- |
| Save snapshots more often | Not built: every node would always pay for a rare event. |
| Decode the log on other cores | Not built, after the profile. |
| Incremental snapshots | Not built: they shorten no copy, and need a second format. |
| **The donor freezes its present state and streams that** | The tail is only the copy's own time. Freezing is the snapshot's own code, and the donor's disk is not read, so the repair of a damaged snapshot file went away. |
| **More shards** | Copies and replays run side by side, and a dead node's shards go to both of the others. |
| **A client leaves a silent node after 750 ms** | Leaves a quarter of a second for the move. The price is that a node which stalls for 0.75 to 1 s now loses its clients. |
| **A member that is replaying does not campaign** | Any member could win the first election, and the shard then waited for that one's replay. Now the first to finish leads. |

A copy from memory needed one guard that a file did not. A request can be delayed, and must not get the state of another boot or term than the one that the borrower chose. So it carries a ticket.

| One run each | Catch-up, s | Slowest commit, ms | Cold restart until every shard commits, s |
| --- | --- | --- | --- |
| Before, 3 shards | About 100 | | 22.6 |
| After, 3 shards, the same data | Not run | | 21.2; 18.2 with huge pages |
| After, 12 shards | About 29 | 634 | 14.0 with huge pages; then 10.7 without, with less log to replay |

So the new boot rule bought little, and shards bought the most. We did not separate the copy's gain from theirs.

## The link that stayed full

We thought that was the end. Then a run with six shards copied everything in 24 s and **never caught up** in the two minutes of load that were left; it took 164 s.
The new member kept losing its leaders for a second, and applied a quarter of the entries that were being made.

Raft let each shard have 32 MiB in flight to a follower, and a link queues 64 MiB for all shards. Three lagging shards overflowed it. One lost message makes all the later ones useless,
and Raft sent them again behind the useless ones, so the link stayed full. Heartbeats waited in it too. With twelve shards, no shard had been far enough behind to fill its window. It may also explain the first 94 s.

| Option | |
| --- | --- |
| A longer queue | Heartbeats would wait longer still. |
| A link for each shard | Loses the batching across shards. |
| **The shards divide one window of 32 MiB** | Nothing is dropped. With 64 shards, one shard can send only 512 KiB for each round trip. |

With that, the same run took 20 s, and the member lost a leader once. That is one run on each side, and we did not count the dropped messages.
An attempt to show it more cheaply, by pausing a member of a small cluster for 20 s, showed nothing: it caught up by snapshots in 2 s either way. [The design tier](first-release/design-tier.md) has the final runs.
