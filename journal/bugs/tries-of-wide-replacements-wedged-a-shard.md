# Trying the needs of wide replacements wedged a shard

**Found by** a model that ran the reproduction of [an earlier bug](small-commands-that-stall-a-shard.md) again, on real processes.

**How it showed.** 600 writers each replaced one window of a table with 9,000 partitions. Its shard changed leader every half minute, and the run had not ended after 13 minutes.

**Cause.** With the catalog on disk, a leader tries what each command needs as it arrives. A replacement's try is its whole guard, here 18,000 searches, and no budget covered it.
So one step tried all 600, the leader was deposed, and the doors sent them all to the next. The earlier test still passed, because its catalog had nothing on disk and so tried nothing.

**Fix.** A step tries replacements only until they have cost an entry's work. The others wait as cold commands do, and the table that spent the budget goes last.
A guard also walks on to the next run, and searches only if that is not the one that it wants.

| One run each, on four cores that other tests shared | Replacements, and when the last ended | The other table's commit p99 |
| --- | --- | --- |
| Before | Did not end | |
| The budget | 689, after 228 s | 1.35 s |
| And the walk | 1,787, after 25 s | 0.14 s |

**Cost.** One table's cold replacements read the disk one after another.

**Tests.** `TestAStepTriesTheNeedsOfFewWideReplacements`, `TestStretchesAgreesWithASearchForEach`.
