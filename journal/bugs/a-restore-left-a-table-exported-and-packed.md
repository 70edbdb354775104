# A restore left a table both exported and packed

**Found by** a model. The table had ended its packs and been exported. After a restore of an earlier backup it refused every change, `--no-packs` included, and its merging was on again.

**Cause.** A rewind keeps the export and takes the past's spec. Each alteration was then refused for a state that it had not brought about.

**Fix.** From level 6, only a request that asks for the export or for packs is refused. A rewind keeps the pause of an exported table's merging.

**Tests.** `TestAnExportedTableThatARewindGivesItsPacksBackCanStillBeChanged`.

**Cost.** None.
