# One shard for each member, by default

The default was one shard. A shard's step loop runs on one core and was the bottleneck, and the number of shards cannot change after
`tamp init`, so whoever took the default was left with the slow shape for good.

| Option | For | Against |
| --- | --- | --- |
| One shard | A follower's death stalls nothing. One log to read. | One core does all the deciding. |
| One for each member | Three shards gave 1.7 times the rate (an earlier figure, not measured again here). Every member leads. | Any member's death is a failover, for its share of the tables. Each leader lists the store for orphans. |

We chose the second. The rule is in `client/init.go`; a restore keeps the backup's number.

Measured later, at ea55455, on one machine: three nodes pinned to three cores each, and two labs of 2,400 slots on seven other cores, of which they used at most four. One run each.

| Shards | `cycle`, jobs/s | Cores busy on each node | `commit`, jobs/s |
| --- | --- | --- | --- |
| 1 | 34,639 | 1.7, 1.2, 1.2 | 80,743 |
| 3 | 50,004 | 1.9 to 2.1 | 149,757 |
| 6 | 64,234 | 2.5 to 2.6 | 156,495 |

Three beat one by 1.4 and 1.9 times. Six gave 28% more on `cycle`, by using cores that three left idle. One run on one machine did not seem enough to change the default again.

What the change turned up:

- `tamp demo` read one shard's counts as the cluster's. It now adds them up.
- No node is only a follower, so `tamp-lab bench failover --victim follower` needs `--shards 1`, and `scale`'s catch-up includes a failover.
- `init` accepted up to 256 shards, though a table's id has room for 64.
