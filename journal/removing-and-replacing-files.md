# Removing and replacing a bad file

**Partly overturned.** A replacement is still an ingest that is judged like a merge, and a removal still needs force where it could do hidden harm. One file of a large run can now be [replaced alone](choosing-merges.md).

**Problem.** A quarantined run whose file will never come back stays listed for ever, and fails every scan of its cell.

**Replacing.** A run has one origin, so one file cannot move to a new lease's prefix. Overwriting the object and editing its entry would be two steps,
and would break the rule that a path never changes. So a replacement is an ingest of the whole run, judged as a merge that drops nothing.
That reuses tokens, verdicts and the check that outputs exist, and it means that a writer's credential cannot remove rows this way. The price is copying the run's sound files.

**Removing** has two costs that the operator cannot see. Older values show again where the file hid them. And the collector holds a job's inputs only
while the job's output is live and missing, so removing a lost output frees the last copy of its rows. The catalog refuses both without force, and names the inputs.

**Retries.** A delayed drop of a window would take rows that were written after it. The revision stops that, but "already as asked" cannot tell a
retry that it succeeded: a file may be gone because it was merged. The table keeps a hash of the request that made its revision.

**What failed.** The first version lost work. A stretch of runs has one hint, and the removed run could be the one that held it; a job never has this trouble,
because reserving hands hints to the neighbours. The scripts passed, and 2 of 1,200 simulated seeds ended with runs that never merged.
The first fix derived all the table's hints again, as a forced merge did. On the shard's loop, at 10,000 and 1,000,000 runs (`BenchmarkLife`, a busy machine):

| | Whole table | Only the cell |
| --- | --- | --- |
| Remove a file | 1.7 ms, 113 ms | 0.6 ms, 0.4 ms |
| Force one window | 0.9 ms, 42 ms | 0.1 ms, 0.1 ms |

**Dropping a million runs** was first timed at 196 ms, in cells of 1,000 and with no backup. But a cluster has backups by default, and cells may be small.
The worst case was then long enough to cause an election. A drop changed the tree once for each cell, and made a message for each file that a backup names.
It now takes out 32 KiB of runs at a time, across cells. `BenchmarkDrop`, on a busy machine, where a figure can vary by half:

| A million runs | Before, without and with a backup | After |
| --- | --- | --- |
| The table | 49 ms, 278 ms | 87 ms, 96 ms |
| Cells of 1,000 | 277 ms, 380 ms | 232 ms, 250 ms |
| Cells of 10 | 415 ms, 674 ms | 190 ms, 261 ms |

It is still linear. Dropping in steps would give up one transaction. Filing the garbage in later entries needs new replicated state, and by the profile would save
about a quarter: most of the rest is counting what goes and taking it from the tree. Totals in each page would remove the counting, at a cost to every commit. Neither was built.

**One way to change runs** was tried later: each step of a drop called `replaceRuns` once for each of its cells, which saves 35 lines. One run each, with a backup, at a load average of 47:

| A million runs | Its own path | Through `replaceRuns` |
| --- | --- | --- |
| Cells of 1,000 | 337 ms | 381 ms |
| Cells of 10 | 274 ms | 531 ms |
| Cells of 1 | 268 ms | 1,709 ms |

Merging leaves cells of one run, and 1.7 s costs a leader its term, so the drop keeps its own path. Its steps also number the garbage records, which later entries name: other steps would replay an old log differently.
