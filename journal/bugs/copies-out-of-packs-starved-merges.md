# Copies out of packs starved merges for good

**Found by** a model. Ten tables with packs lost their worker for 15 s, with a quiet time of 4 s. When it came back it only copied single files. Cells went from 19 runs to 579, writers were throttled, and it had not recovered after 260 s.

**Cause.** The chore started a copy for every old packed run, and each held its run against the merge that would have taken ten. A table with 16 open merges starts no job that is larger than a waiting one, so the copies had every slot. Meanwhile new runs grew as old.

**Fix.** The chore [asks the dispatcher](../../internal/core/dispatch/rewrites.go) whether a cell may have a merge that waits for a worker, and leaves such a cell to its next walk. With idle workers a cell is ready only until the next claim, so copies are still on time. Copies and [other rewrites](rewrites-starved-merges.md) no longer count towards the 16, so new merges have three of a table's four turns.

Working out from the image which runs a merge would take was not built: it would be a second copy of the picker's rules.

**Tests.** `TestWorkersThatReturnMergePackedRunsAndDoNotCopyEach`, in which 200 runs took 223 jobs, and `TestCopiesOutOfPacksLeaveMergesTheirTurns`.

**Cost.** While a cell always has a merge waiting for a slot, a packed file that no merge takes stays in its pack.
