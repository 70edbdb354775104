# A salvage ignored the guard of an upsert

**Found by** a model. A takeover left out a guarded insert of a key. Another writer found no such key and inserted it. The salvage then added the first row too.

**Cause.** What a shard remembers of an ingest is a hand-kept list of fields, and `read_version` was not on it.

**Fix.** From level 6 the shard remembers the table's guarded version before such an ingest. The salvage stops if the adopted table has another, other than by the salvage's own commits. Each of those makes earlier reads stale. [A test](../../internal/core/catalog/fates_test.go) now fails on any field of a result, an alteration, the settings or a table that has no declared fate.

**Tests.** `TestASalvageKeepsTheGuardOfAnUpsert` and `TestEachRareFieldOfAResultIsKeptForASalvageOrIsNotNeeded`.

**Cost.** A salvage may stop at an upsert whose keys nobody else wrote. Its writer must then repeat it.
