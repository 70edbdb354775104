# One shard for each member, by default

**Overturned.** The default is now 24, so that a cluster of three has a shard for each of 24 machines. [Shared rounds](rounds.md) says what that costs.

The default was one shard. A shard's step loop runs on one core and was the bottleneck, and the number of shards cannot change after
`tamp init`, so whoever took the default was left with the slow shape for good.

| Option | For | Against |
| --- | --- | --- |
| One shard | A follower's death stalls nothing. One log to read. | One core does all the deciding. |
| One for each member | Three shards gave 1.7 times the rate (an earlier figure, not measured again here). Every member leads. | Any member's death is a failover, for its share of the tables. Each leader lists the store for orphans. |

We chose the second. The rule is in `client/init.go`; a restore keeps the backup's number.

Measured later on three separate machines of 8 cores, at 2cef4ad and with [the curve's commands](first-release/scaling.md#the-scaling-curve), as medians of three runs:

| Shards | `cycle`, jobs/s | Cores busy in each coordinator | `commit`, jobs/s |
| --- | --- | --- | --- |
| 1 | 20,204 | 1.9 in the leader, 1.4 in the others | 60,441 |
| **3** | 50,382 | 3.0 to 4.2 | 123,609 |
| 6 | 67,604 | 3.2 to 4.7 | 147,536 |
| 12 | 73,241 | 4.0 to 5.0 | not run |

Three beat one by 2.5 and 2.0 times, which settles that. Six gave a third more on `cycle`, by using cores that three left idle. The default stays: `init` does not know the machines' cores,
each shard adds heartbeats to [an idle cost](idle-wake-ups.md) that has little room, and three already do 2.5 times the design tier's rate. The sizing guide says when to ask for more.

What the change turned up:

- `tamp demo` read one shard's counts as the cluster's. It now adds them up.
- No node is only a follower, so `tamp-lab bench failover --victim follower` needs `--shards 1`, and `scale`'s catch-up includes a failover.
- `init` accepted up to 256 shards, though a table's id has room for 64.
