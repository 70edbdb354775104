# A salvage missed what followed its takeover

**Found by** a model that tested the unchanged programs. The test of every door at every state found the first too.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a takeover a row was deleted, and the table was dropped and restored. The salvage brought the row back. | Tables were compared only at the takeover. | A drop marks the table's lists. So does a takeover that finds it dropped after a removal of rows. |
| Two takeovers each lost a write of one key. The older value won. | A list that stopped did not hold up the table's next one. | It does. A list that has an earlier salvage's copies goes first. |
| A lost restore's batches went into an empty table, and a replay doubled their rows. | A restore also brings sequences and joined windows, which are no ingests. | The salvage asks for the restore to be repeated. |

**Cost.** The salvage stops more often. The first and the last need level 4.

**Test.** `TestEveryDoorJudgesEveryStateOfAParquetTable`, `TestTheWritesThatTwoTakeoversLostAreSalvagedInOrder` and `TestASalvageKeepsEachWriteOnItsSideOfEveryRemovalOfRows`.
