# A salvage takes another table's drop for its own

**Found by** a model that ran fresh seeds of `TestDisasters`.

**How it shows.** Two histories give one id to different tables, and the lost one drops its own. A salvage then says that the other table was dropped and made again, and advises repeating that.
An operator who does so drops a sound table, with its rows.

**The cause.** Soon after a dropped table's last file has gone, the catalog forgets its name. `compareTables` takes a forgotten id for an earlier table of whatever name it is asked about.
By reading, the same can happen if the adopted history made the drop: the salvage then says that the table has since been dropped.

So it did if both histories had made a table of that very name, which needs nothing to be forgotten.

**Fix.** From level 4 a shard keeps a running hash for each of its last 1,024 creations of tables. Two histories share an id only if those agree at it or later, and no other id counts.
If that cannot be told, as of a table from before level 4, and the name is forgotten too, the salvage advises keeping the table unless it also names the drop as a lost change.

Remembering only the names was rejected: it misses the second case, and needs room for every table that was ever dropped.

**Cost.** Up to 8 KiB in each shard.

**Tests.** `TestASalvageTakesNoOtherTablesDropForItsOwn` and `TestASalvageThatCannotTellWhoseDropItWasAdvisesKeepingTheTable`.
