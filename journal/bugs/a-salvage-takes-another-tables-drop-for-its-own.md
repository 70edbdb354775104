# A salvage takes another table's drop for its own (open)

**Found by** a model that ran fresh seeds of `TestDisasters`.

**How it shows.** Two histories give one id to different tables, and the lost one drops its own. A salvage then says that the other table was dropped and made again, and advises repeating that.
An operator who does so drops a sound table, with its rows.

**The cause.** Soon after a dropped table's last file has gone, the catalog forgets its name. `compareTables` takes a forgotten id for an earlier table of whatever name it is asked about.
By reading, the same can happen if the adopted history made the drop: the salvage then says that the table has since been dropped.

**No fix has been tried.** Ignoring forgotten ids would let rows cross a real drop. A fix must remember the names, or tell which ids the histories shared.

**How to avoid it.** If nobody dropped the table, add `--undo-deletions`. That also lets rows pass real deletions, so repeat those afterwards.

**Test.** `TestKnownBugASalvageTakesAnotherTablesDropForItsOwn`. While the name is remembered, the same scenario meets no obstacle.
