# An upsert that spanned the end of an upgrade could double a key

**Found by** a model, by reading, and then shown by a test of the catalog. An engine read an older published table, and another appended the same key blindly. `tamp upgrade finish` then made the table's appends guarded, and the first engine's commit passed the guard. No release had this.

**Cause.** An alteration that ends blind appends makes earlier reads stale, and ends the table's ingests. The rise to level 6 ends blind appends too, and did neither.

**Fix.** The rise does both, for each such table. `tamp iceberg` reads such a table again once a blind append has its ingest, since the rise changes no spec.

**Tests.** `TestAnUpsertThatSpansTheRiseToLevel6ConflictsWithABlindAppend`. The second read has no test of its own.

**Cost.** Each shard looks at all its tables once, in the entry that raises the level. With 100,000 idle tables in one shard, that took 0.4 s and no lasting memory, also if 1,000 of them were such tables. If all were, it took 1.2 s and woke them all, which needs 280 MB until they sleep again. Each is one run on a busy machine. A million tables in 24 shards are 42,000 in each. Those tables' open ingests are late. Until the upgrade is finished, each blind append to one makes one more call.
