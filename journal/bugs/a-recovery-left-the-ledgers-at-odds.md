# A recovery left the shards' ledgers of imported paths at odds

**Found by** a model that tested the unchanged programs.

**How it showed.** If only shard 0 had saved an import, its paths stayed taken by a table that did not exist. If only shard 0 had saved an undo and a second import, two tables had one object, and releasing it from one deleted it under the other.

**Cause.** Shard 0's ledger was trusted for every shard, but a recovery may keep any prefix of each log.

**Fix.** Each shard answers for its own tables. An import asks them all, and so does a list of unneeded objects, which stops before one that another table has. A reservation in shard 0 only keeps concurrent imports apart. From level 4 it records its shard's incarnation and lapses with it, and the door ties the import to the same one.

| Not built | Why |
| --- | --- |
| Reconciling the ledgers at a takeover | A shard that keeps its own log adopts no state to mend, and an override goes shard by shard. It would not help a cluster that was restored earlier. |
| Waiting for the store between an import's two steps | A link for each batch, and a lost import would still hold its paths. |

**Cost.** An import and `tamp unneeded` read every shard, and so need all to be up. A dry run no longer sees a reservation whose import never came. Below level 4 only shard 0 and the door's own replicas are asked, and no reservation lapses.

**Test.** `TestAnImportThatOnlyItsTablesShardHasLostCanBeRepeated`, `TestAPathStaysTakenThoughItsReservationIsLost`, `TestAnObjectThatARestoreGivesToTwoTablesIsNeverUnneeded`.
