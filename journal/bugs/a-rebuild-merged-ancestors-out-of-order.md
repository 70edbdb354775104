# A rebuild merged ancestors out of order

**How it showed.** In a newest-wins table, a rebuild called a file lost although every ingest survived. A seeded test of random writes, merges, backups and losses failed in 3 of its first 72 histories.

**Causes.** There were three, each found once the one before was mended.

| Cause | Fix | Histories that then failed |
| --- | --- | --- |
| A backup splits a merge's inputs over several records, which did not say how they interleave. | From level 5 each record has adjacent inputs and a rank. | 4 of 192 |
| A run lists its files by key, so a walk through the generations does not meet them by age. Merges in parts make such runs, and no backup is needed. | [The plan sorts](../../internal/core/ancestry/order.go) by the positions of the merges. | 1 of 1,440 |
| A merge dropped a key with its tombstone and left no output, so the trace missed it. The key was then written again. | The trace has such dead ends, and the rebuild tries two more readings. | 0 of 576, of which a third had merges in slices |

The last count is too small to show that fix. A unit test has the shape of the history that failed.

**Options that lost.** Storing each input's place among its cell's ingests would be exact, but adds bytes to every merge's record. Ranks cost nothing unless a backup keeps an input.

**Cost.** Such a merge may leave several records of garbage, where it left one.

**Tests.** `TestLostOutputsOfRandomHistoriesAreRebuilt`, `TestAPlanIsInTheOrderOfTheWritesThoughARunIsInThatOfItsKeys` and `TestTheReadingsOfAKeyThatWasDroppedAndWrittenAgain`.
