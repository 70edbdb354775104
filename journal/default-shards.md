# One shard for each member, by default

The default was one shard. A shard's step loop runs on one core and was the bottleneck, and the number of shards cannot change after
`tamp init`, so whoever took the default was left with the slow shape for good.

| Option | For | Against |
| --- | --- | --- |
| One shard | A follower's death stalls nothing. One log to read. | One core does all the deciding. |
| One for each member | Three shards gave 1.7 times the rate (the lead's figure, not measured again here). Every member leads. | Any member's death is a failover, for its share of the tables. Each leader lists the store for orphans. |

We chose the second. The rule is in `client/init.go`; a restore keeps the backup's number.

What the change turned up:

- `tamp demo` read one shard's counts as the cluster's. It now adds them up.
- No node is only a follower, so `tamp-lab bench failover --victim follower` needs `--shards 1`, and `scale`'s catch-up includes a failover.
- `init` accepted up to 256 shards, though a table's id has room for 64.
