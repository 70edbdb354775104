# A store's outage filled a small node

**Found by** a model. With the store down, a node with an `RLIMIT_DATA` of 1 GiB and 24 shards died after 22,000 commits of 10 kB.

**Cause.** A profile at 631 MB had 187 MB of unsettled ingests, 174 MB of entries, 151 MB of pages and 72 MB of open segments. None shrank when memory was short.
The node also died below the use at which it refuses ingests, since that limit counts more than the live heap.

| Tried | Died after |
| --- | --- |
| Smaller outboxes from half of the memory | 25,000 and 28,000 commits |
| Also a smaller cache and log, from 60% | 18,000 |
| Those from 30% while shipping is late, and no copy of the ingests for a snapshot | 51,000 |
| Also a smaller working budget | 52,000 |

**Fix.** All of those, and a node plans for up to 256 MiB less than its `RLIMIT_DATA`.

Each shard still kept up to 16 MiB of unsettled ingests in memory. They are replicated state, and fewer would leave less to salvage. So after 10 s without a settled link, a replica now moves those beyond its budget to files of its own. No checkpoint names those, so no format changed.

**Cost.** Snapshots still have the ingests whole, so a start reads them into memory for its first 10 s.

**Tests.** `TestAShortageOfMemoryDropsTheEntriesThatWait`, `TestUnsettledIngestsKeepWithinTheCatalogsBudget`.
