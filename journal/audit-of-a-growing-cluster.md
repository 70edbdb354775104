# The eighth audit

**Outcome, which stands.** At 1ef7818 no run broke a promise about data, and no run on real processes broke any, while clusters grew, upgraded and lost power.
Seven of 110,112 fresh seeds failed. After the fixes, real processes again broke no promise, but **five of 205,312 fresh seeds failed, three of them by deleting a file that a backup names**. They are [still open](#what-is-open).

A model that wrote none of the product made it, and edited none of it. It is no person's review. Another model, which wrote none of the checks, read each change to them; it ran nothing.

## Making the checks as strict as the promises

[The audit before](audit-of-parts-and-blocks.md#a-second-reading-of-the-changed-checks) left six checks weaker than their promises.

| Check | Now | What it found | Second reading |
| --- | --- | --- | --- |
| A failing table's backoff | No excuse. Promise 9 has its first wording, and the simulator has tables in which one partition keeps failing. | Late starts in 25 of 40 such seeds. [The planner was fixed](backing-off-by-table.md). | Not needed: the excuse was only deleted |
| Promise 7 | A removal excuses only the job that can have held the cell's newest run. A failed part excuses its merge only after two workers' blames or five failures. Only a pause, and no other change to a table, excuses a reassignment. | Nothing | As strict, but that cancelling a job which no worker got excuses the table's other merges |
| Promise 9 in a divided cell | Only the ingest that completes a block restarts a job's clock | Merges before a quarantined run waited for newer jobs. Fixed. | As strict, once renumbering was judged by cell |
| Promise 14's count of files | By the target size alone, and on each side of a full run | Too many files where the target is above the full size. Fixed. | As strict |
| Settling | One minute, which stands still only while every slot of the ablest worker is busy. No extra slots. | Nothing | As strict |
| Garbage | Replaced files must go after an override too, unless the store itself brought them back. An export may expire only in a round that began while the store had lost its mark. | Two errors in the simulator's store, below | As strict. The exceptions are now in the guarantees. |

Five more were tightened. A client's fault now excuses only that client's jobs, and a throttled poll excuses no result. Promise 10 is also judged for each 10 s. A quiet cell's overwritten
rows are bounded, which nothing checked. And a job for a whole block is no longer excused by the end of any older job, which in a hot cell had made it impossible to be late.

The checker's time was quadratic because each job searched its cell's whole past. That past is now indexed once. `BenchmarkTenMinutes` had not ended in 4.5 minutes; it takes 69 s on a loaded machine, of which judging is 19 s.

### Changes made after a failure

In each of these the test was wrong, and not the product.

| Failure | Cause | Change | Second reading |
| --- | --- | --- | --- |
| Seed 10002299 of a87e4b1 | An operator removed a cell's newest run, so the wait for quiet counted from the run before. The job started 0.2 s after that wait. | The checker counts from the newest run that the cell still has. The seed passes on that commit's product. | Too loose at first, since it ignored when the run went. Mended. |
| Seed 11012875 and three more, before b29dd59 | The simulator's lost outputs turned up after they had been deleted | That is recorded as a put, which makes an orphan | As strict |
| Seed 12024340, before fe7ec63 | An own planner merged a cell's newest run out of order, and its number was used again | Blocks are not trusted in that cell | Wider than its cause. Now only from the first such job on. |
| Seed 13033589 of 66eac12, and then 7217 of d5b0554 | The simulator looked for a cold start's pause before a new leader had logged it. The first mending waited for an entry, which an idle leader never logs. | A new leader gets half a second | As strict |
| Seed 5769 of 88f91fe | Deletes that went to an empty store were not recorded | They are, and so are judged too | As strict |
| Seed 15095287 of 60707c6 | The checker assumed an unanswered replacement of cells that the listing refuted | It assumes none that a listing refutes | As strict |
| Seed 16023236 of 3c2a62b | A failing merge held older runs than its part showed | The attempt that gives a merge up restarts a block's clock | A little wider than its cause |
| Seeds 17004721 and 17076937 of 1ef7818 | The simulator's operator kept calling members that had left, for a second each | It leaves them out, as clients do | As strict |
| Seed 17203057 of 1ef7818, as an upgrade | An own planner merged a cell's newest run into an older place, so the wait for quiet counted from the run before | In such a cell, the wait may count from any run | Wider than its cause: any job of an own planner allows it |
| The test of chaos, now and then | A short run had too few ingests for a merge in parts | That table gets at least 20 | As strict |
| The first release's chaos, through the upgrade to 1ef7818 | Its checker knows no parts of merges, and reported nine violations about the run's only one | None. Today's checker finds no violation in the same history. | |
| Three runs of chaos with new loads | A merger program on every worker left none that honoured cuts. The Python table stayed paused after an override. A lab of level 1 could not read a backup of level 2. | One worker has the program; every table is resumed; the lab is built at the next level | The second was read: as strict. The others change no check. |

The auditor in turn read the tests that others replaced: of rationing, of leaving a silent node, of an outage during a merge, of a broken worker, and the simulator's counts of seats. All are as strict, but for the broken worker's,
whose backlog had to go because promise 9 now gives that worker first attempts. A second test bounds what it costs a backlog.

## What is promised, and what checks it

| Promise | Source | In the simulator | On real processes |
| --- | --- | --- | --- |
| 1 to 7, 9 to 12 | [Guarantees](../docs/guarantees.md) | Yes | Yes, with real power loss |
| 8 | The same | Results under overload | The same. Memory is measured, and held to no limit. |
| 13 | The same | Failing jobs and bad files | Those, and on separate machines leaks, clients that never read and drops of a million cells |
| 14 | The same | Runs, files and dead rows at rest. Purges must end, and are not timed. Rewriting only in append-only tables. | The same |
| 15 | The same | The choice of files | sstables, Parquet and lines; flipped bits |
| Members come and go with no downtime | [Runbook](../docs/runbook.md) | Yes, with no allowance for a move | Yes, live and dead, with power loss |
| An upgrade rolls, and can go back until it is finished | The same | Yes, but never beside moves | Yes, after growing, with power loss |
| The first release's folders and clients keep working | [Changelog](../CHANGELOG.md) | No | Its own chaos ran through the upgrade, with power loss |
| Roles, limited credentials and revoking | [Security](../docs/security.md) | No | Yes, over TLS and through overrides |
| The Python client appends exactly once | [Python](../docs/python.md) | No | Yes, by its rows, on one machine |
| A program can merge | [Exec](../format/exec/README.md) | No | Yes, through the merger that `--exec` uses |
| No wall clock is trusted but by retention | Guarantees | Yes | Jumps of an hour ahead and ten minutes back |
| Backups, imports, followers, replacing cells, a lost store | Their pages | [As before](audit-of-parts-and-blocks.md#what-is-promised-and-what-checks-it) | As before |

## Faults found in the product

| Found by | Fault | Outcome |
| --- | --- | --- |
| The strict checks | The three in the first table | Fixed |
| `--noisy never-read`, on separate machines | 48 sessions of unread pins on one table held a shard's loop for 4.8 s, and other tables' jobs started 5.3 s late. That broke promise 13. | Fixed: a door refuses the flood by name. The slowest start is now 228 ms. |
| Seeds 12107383 and 12107391, as upgrades | A deposed leader refused a command by its old level, after the upgrade had finished | Fixed: it confirms the level first |
| Seed 14044223 of 52cb454 | A copy of a result that had met a conflict was answered "invalid" | Fixed |

## Planted bugs

Thirteen were planted in a copy of 06c9029, one at a time.

| Bug | Seeds that fail | The replica's tests |
| --- | --- | --- |
| A follower, or a leader, acknowledges before its sync | 288 and 354 of 600 | Fail |
| A leader ignores the level; an upgrade finishes without one member | 560 and 16 of 600 | |
| The collector compares only sizes | 12 of 600 | |
| A seat is taken without the last copy; without a grant; by a census that has no majority | 177, 3 and 3 of 1,000 | Fail |
| A holder grants any request; a request is trusted without a marker; epochs are ignored; a seat starts before its sync | None of 1,000 | Fail |
| A grant is sent before its sync | None of 1,000 | Passed, so `TestAGrantIsNotHeardOfBeforeItIsSynced` was added |

So the rarer faults of a handover rest on the replica's own tests. A thousand seeds hand only about 500 seats over.

To show that the machines' power loss is real, a build whose log never syncs was run on three of them. All three came back with their logs lost, and the run never recovered.

## Runs

[The tests' page](../internal/proof/README.md#figures) has the figures of the last round. Each round had fresh seeds.

| Commit | Seeds, and those as upgrades | Failed | On real processes |
| --- | --- | --- | --- |
| Before b29dd59 | 9,600 | 5: four the simulator's, one the product's | |
| Before fe7ec63 | 9,600 and 3,450 | 3: one the checker's, two the product's | |
| 66eac12 | 11,200 and 3,200 | 1, the simulator's | Separate machines: one late start in 115,957, beside a quarantined run |
| fade0e4 | | | Separate machines: no violation in 276,426 results. Two runs of chaos had 135 and 322 late starts, on a machine whose host took 22% of its time. |
| 52cb454 | 14,400 and 3,200 | 1, the product's | |
| 60707c6 | 24,000 and 1,600 | 1, the checker's | |
| 3c2a62b | 86,400 and 7,680 | 5: one the checker's, four the product's | |
| 1ef7818 | 100,032 and 10,080 | 7: three the tests', four late starts | Ten runs of chaos, and separate machines: no violation |
| 9f73e81 | 100,096 and 5,120 | 3, not traced | Five runs of chaos, and separate machines: no violation |
| 9ae5293 | 100,096 | 2, not traced | |

The four late starts were two faults of the planner, fixed in d118b43 and 2c2102c. Seeds 16017179 and 16066060 were fixed in b001942. In seed 16021670 a purge that stopped at a quarantined run
forgot the tombstones behind it, which 88898fe fixed. The last two rows were read from the runs' logs by a model that wrote that fix, and not by the auditor.

Leader routing and rationing need a flood. One at 82ea3a5 had 6.4 million results and 5,307 rationed calls, and broke no rule of safety. The last round's was too short to be rationed.

## What is open

Replay a seed at its commit with `go test ./internal/proof/sim -run TestSeeds -v -seeds N -steps`.

| Seeds | What happens |
| --- | --- |
| 18030047 and 18202182 (an upgrade) of 9f73e81; 19033059 of 9ae5293 | **A file is deleted although a backup names it.** [Traced and fixed since](bugs/absent-backup-taken-for-deleted.md). |
| 18065288 of 9f73e81 | **Promise 14.** A cell settles with three runs of equal size. Not traced. |
| 19009265 of 9ae5293 | In a cluster of two nodes and one replica, no ingest commits for 20 s after the faults end. Not traced. |
| 16067623 of 3c2a62b | Just after a cold start, a backup counts as complete with no stamp after it, so a rollback of the store that takes it goes unnoticed. [Fixed since](bugs/absent-backup-taken-for-deleted.md). |

These checks are still looser than their promises.

- A throttled poll excuses late starts in every shard. Cancelling a job that no worker got excuses its table's other merges.
- In a cell that an own planner has merged, a job is timed from the last ingest.
- Purges are not timed, rewriting is bounded only in append-only tables, and memory is measured but held to no limit.
- The simulator never upgrades while seats move. Separate machines record no deletes, though the store must end with exactly the live files.
- Nothing here ran at the size of the largest design tier.
