# One cluster record, decided in shard 0

**Decision (stands).** Shard 0 decides each change of the settings. The node that took the call copies the record to every shard, and shard 0's leader offers it again every 3 s.

## The problem

A change went to all shards at once, each of which compared revisions. Two that raced won on different shards, so a refused change stayed on some for good.

| Option | Result |
| --- | --- |
| Broadcast, with a tie-break | Shards would converge, but a caller could still hear "refused" of a change that was in force somewhere. |
| Every shard reads shard 0 | Leases would depend on another shard's quorum. |
| Decide, then copy | Chosen. A change now needs shard 0. It needed every shard before, to succeed. |

- A shard that has the record answers a copy without logging, so the repeated offer costs no write.
- An override can take changes from shard 0 that others still hold. It takes back any newer record that a copy's answer shows.
  A version counts shard 0's incarnations in its upper half, so a change made after the override beats all that were lost.
- Two overrides from the same old disk can give one version twice. Between equal versions shard 0 wins, which also settles shards that the first release left unequal.
