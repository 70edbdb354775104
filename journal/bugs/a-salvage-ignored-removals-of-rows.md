# A salvage ignored the removals of rows around its writes

**Found by** a model that tested the unchanged programs.

**How it showed.** Four ways, each with exit 0 and no word:

- A table was dropped, made again and written to, and a takeover lost all that. The salvage put the row in the dropped table, and the runbook's repeat of the drop then took it. A lost deletion did the same.
- If the table had been put back by `table restore`, the salvage added the restore's copies to their originals.
- The other copy of the cluster had dropped a partition, and the salvage brought a row of it back.
- By the code, a deletion that was cancelled part-way counted as having taken nothing.

**Cause.** A salvage repeats only ingests, finds their table by name, and knew only of deletions that the adopted table had.

**Fix.** A table remembers its last 64 drops of cells, in one order with its deletions, and each ingest says which came last. A takeover records which of those the adopted table lacks, and whether either history had dropped the other's table. A write stops until the removals that it followed are repeated, and at any that it did not follow. A restore's batches enter only a table that has had no other run.

A random identity for each table was not needed: the takeover sees both histories, and that is when they can be compared.

**Cost.** The salvage stops more often, and `--undo-deletions` lets it go on. It needs level 4.

**Test.** `TestASalvageKeepsEachWriteOnItsSideOfEveryRemovalOfRows`.
