# Removing and replacing a bad file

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

Dropping a million runs still takes 196 ms in one entry. Doing it in steps would give up one transaction.
