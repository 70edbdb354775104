# Parts of a large merge, its cancelling, and wide replacements stalled a shard

**Found by** two models, one testing the core and one its limits, on real processes.

**How it showed.** Other tables waited 5 to 8 s while the parts of a purge of 200,000 files committed, or while 600 writers replaced windows among 9,000 partitions.
Cancelling that purge, or dropping its table, froze every replica for 15 s or more.

**Cause.** An apply's cost was guessed from the command's bytes. These commands are tiny, and cost milliseconds because of the state that they meet, so hundreds shared an entry.
Giving a merge up searched the list of its parts once for each part.

**Fix.** `Catalog.Work` estimates the cost from the state, so an entry holds few such commands, and the batcher charges them to their queue's kind.
The leader's own decisions are taken by the same measure. A replica ends its step after a heavy entry, so a replay does not silence it,
and counts that entry as 64 KiB towards its next snapshot, so a restart has few to replay.
Parts are dropped in linear time, and a round has at most 8,192. From level 2, a part in place packs only its own run again.

**What remains.** A run is one record, so a pack's commit still rewrites every run of its merge. That is bounded by the widest merge, and other tables have a turn between two of them. It is a cost, and no test has shown it to break a bound.

**Cost.** The leader looks up each result's lease once more, and tries a replacement's guard for at most 800 runs.
A replacement with a larger guard counts as if it met the limit, so few of them share an entry.

**Tests.** `TestOtherTablesHaveTurnsAmongThePartsOfALargeMerge`, `TestOtherTablesHaveTurnsAmongReplacementsOfManyPartitions`, `TestDroppingTheFirstPartMovesNoOther`,
`TestHeavyEntriesAreAppliedOneAtATimeAndBringOnASnapshot`.
