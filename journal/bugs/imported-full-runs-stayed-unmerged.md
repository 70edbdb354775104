# Imported full runs of an append-only table stayed unmerged

**Found by** a model, by comparing the manual with the planner.

**How it showed.** A cell of 16 imported runs of 1 GiB rested with 16 runs, though a cell must settle to logarithmically few. So did one that the first release had stored.

**Cause.** It was deliberate: such a merge frees no row, so the planner left those runs until `tamp table merge`. Yet it merged smaller imported runs, and full ones that it had made itself, and a scan opens every run.

**Fix.** They follow the same rules as any run. The checker no longer excuses them.

**Cost.** Those that overlap are rewritten, once for each tier, from the moment that a new node leads their shard or their table is resumed. Their imported objects stay until they are released, so the store needs room for a copy.
Files that overlap nothing are only moved. `tamp pause` holds a table back.

**Tests.** `TestImportedFullRunsSettleLikeAnyOthers` and `TestImportedFullRunsThatOverlapNothingAreNotRewritten`.
