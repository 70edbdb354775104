# The rewrites of a deletion starved merges

**Found by** a model, in two ways. After one deletion in a table of 4,000 old cells, the live cell got no job until the rewrites had ended, and its writers fell from 20 appends a second to 1. And with a deletion every 4 s, an append-only table never merged again after its worker had been away for 20 s.

**Cause.** A table with 16 open merges starts no job that is larger than a waiting one, and a chore keeps up to 1,024 rewrites of one small run open. Besides, each run of a backlog was held for a rewrite of its own. Once a pass over them took longer than the gap between deletions, a freed run was at once held for the next.

**Fix.** No rewrite counts towards the 16, so new merges have three of a table's four turns. And where a deletion wants as many small neighbouring runs as the table's fan-in, it first has them merged, up to 64 at a time.

[The fix for copies out of packs](copies-out-of-packs-starved-merges.md) had exempted only those. Leaving a cell to its waiting merges, as copies do, was not built: a deletion would then never end in a cell that always has one.

**Test.** `TestTheRewritesOfOldCellsLeaveALiveCellItsMerges`, and `TestSteadyDeletionsLetABacklogMerge`, whose cell had 360 runs.

**Cost.** Beside a backlog of merges, a table's rewrites get only a quarter of its jobs. A deletion writes small runs twice if it merges them first. A table with a run in quarantine rewrites each run by itself, as before.
