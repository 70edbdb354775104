# The independent audit

**Superseded.** These six audits were of the first release. [The index](README.md#testing-and-measuring) has the later ones.

Made by a model that wrote none of the code under audit. It is no person's review. Local runs had 16 shared cores, at load averages of 45 to 280.

## What is promised

The twelve [guarantees](../docs/guarantees.md), and these from the other pages, none of which chaos exercises:

| Page | Promise |
| --- | --- |
| Data | A follower has what a listing has. Nothing expires early, and nothing expired is listed or written. A retried drop removes nothing more. |
| Adopting | An import is applied once, in order, and keeps writers out meanwhile. Its objects go only once released. |
| Backup | A backup has everything acknowledged before it, at one version of each table. It holds its files, and is whole or not offered. |
| Security | A new credential works at once, and a revoked one ends in about 250 ms, or 10 s on a node that is cut off. Roles hold. |

## Findings

| Found by | Fault | Fix |
| --- | --- | --- |
| Reading the client | **A snapshot could be unpinned.** The pin and the listing both went by name. A table dropped and made again between them was listed under the old one's pin. | A lease names its table's id. Go pins again, and Python raises an error. |
| Simulator, seed 702840 | **A deposed leader could store an expired backup again.** The tidying took it for lost history, so it was offered for ever while its files were deleted. A test of the real keeper showed the same. | The keeper asks a quorum before it uploads and before it marks. A freeze inside those requests can still do it, and the page says so. |
| Simulator, seed 700791 | The checker blamed a drop for a run that was listed after it. Here that was a false alarm, but it also excused a real loss, as a new test shows. | Such a drop explains nothing. |
| An earlier planted bug | Chaos missed a leader that reads without ReadIndex. A woken leader hears of its successor at once, and a read that waited for it dates from before that successor. | `freeze` wakes it to fresh reads first. With the bug planted, 30 s of `freeze` gave 16 violations and 30 s of `pause` none; three of three mixed runs caught it, not all through `freeze`. |
| Reading the guarantees | "Safety never depends on a clock" was too strong: leases and the delete delay trust a monotonic one. Promises 7 and 9 lacked conditions, and a secured cluster also needs shard 0. | Stated. |

The simulator's two came from the first 3,000 fresh seeds. Its last recorded long run was from before backups and removals. After the fixes, seeds 700001 to 718000 passed.

No test aimed at throttling for a long log, a pin's maximum age, growth under churn, a loop that stands still, many tables in one entry, or a restored group's birth.
Each has one now, and none found a fault.

## Chaos

60 s each, fresh seeds, 500 jobs/s offered, time bounds on. **None reached 500**; the cluster or the store is down for part of each run. None had a violation or lost a healthy lease.
All eight ran before the fix to backups, which chaos does not make.

| Replicas | Shards | 10 inputs, load 85 to 280: seed | Jobs/s | 4 inputs, load 45 to 81: seed | Jobs/s | Acknowledged |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 3945628541 | 190 | 1837707585 | 439 | 55,195 |
| 3 | 3 | 4259359145 | 87 | 4290218605 | 459 | 62,968 |
| 5 | 1 | 2263472991 | 130 | 4156376792 | 336 | 62,023 |
| 5 | 3 | 1647838547 | 109 | 3457618776 | 471 | 59,955 |

## A second recorder

It uses the public client on a secured cluster with real files, and ends by losing every disk and restoring. Its 42 rules share no code with `internal/check`, and it is kept outside the repository.
Six runs on 3 and 5 nodes had 90 faults, 49,534 writes, 128,583 reads, 2,760 import calls, 1,280 drops, 143 backups and 394 revocations, and broke no rule. The last use of a revoked
credential was 0.25 s after its revocation in a calm, and 0.37 s under faults. No run revoked one just as a node was cut off, so the 10 s bound was not approached.

Three bugs planted together were each caught: backups that hold nothing, a follower that keeps a replaced run, and a cutoff 2 s ahead.

## Separate machines

Virtual machines: coordinators of one core, 3 shards, a syncing store, 4 inputs a job. Power loss dropped unsynced writes. Rates were kept low for those cores. These runs also came before the fixes.

| Replicas | Faults | Acknowledged | Jobs/s | Violations |
| --- | --- | --- | --- | --- |
| 3 | Power loss of one, of all (with and without the markers) and of the store; a partition and a one-way one; 20 disk operations a second; clocks 2 hours ahead and behind; a rolling restart | 18,425 | 98 of 100 | 0 |
| 5 | Power loss of two and of all; a partition of two; that disk; a clock; a destroyed machine, and a reboot while it was gone | 15,045 | 59 of 60 | "no recovery" |
| 3 | The same, where it hit these three | 5,012 | 20 of 20 | "no recovery" |

**The last two runs are incomplete.** We allowed too little time: the new machine took 162 s to exist, and chaos had given up 44 s before, without its last read of every row. What they had recorded broke nothing else.
The new member then recovered by itself. Through it, all 36 tables had every acknowledged version; `tamp verify` found no file missing; and a short new run passed on both clusters.

One failed machine stalled commits for at most 699 ms. Power loss of all, for about 2 s, stalled them for 2.6 to 3.7 s. The rolling restart's slowest commit took 117 ms, against 60 ms in a calm.

## Tests that were changed after they failed

| Change | Judgement |
| --- | --- |
| "Healthy lease lost" counts from the poll, or 1 s before the grant was read | Right. It excuses up to 1 s more beside an outage or the worker's own pause, which a history cannot tell apart. |
| "Already committed" may answer a copy with other drops | As strict: it needs a sound copy with the same outputs, and a bad one that hears "committed" still fails. |
| The simulator skips a quarantine's ten minutes | It jumps again and again, so it does not bound that wait. The dispatcher's own test does. |
| Overrides, and replaced runs, are demanded of narrow runs; votes have their own mix | As strict. The general seeds still check whatever they reach. |
| Imported runs can be cut; the other excuses for cuts | Right, but for the hole above. |
| The simulated keeper always resumes | Right: every real leader runs one. |
| The race run starts fewer clusters at once | No assertion changed, but it is a lighter load. The second audit, below, looked into the leases lost on starved cores. |
| Slips in tests and benchmarks: patterns, ports, sums, set-ups, a probe's clean-up | No limit or assertion is looser. Some were judged from their authors' account alone. |

## The birth rule

A group is born if every member has replied, one has been through init, and no log ends past term 0. It used to need empty logs. No leader has term 0, so the only position that this adds is a restore's snapshot.
A committed entry is on a majority, so with at most a minority lost some reply shows a later term. A member without the snapshot must copy it before it starts, and restoring again over two lost disks waits for an
override. `TestARestoredGroupIsBornOnceFromItsBackup` shows both. It is as safe as before.

## The second audit, after the last fixes

Made by another model that wrote none of the code, and again no person's review. It began at c86c5e8. Two later commits changed the program: f9088b1 let the test-only sync delay
reach reused files, and 4372ec0 stopped a leader from rebalancing to a member with much to apply. Chaos, the recorder and the simulator were each run again on 4372ec0. Load averages were 30 to 110.

### Separate machines: not repeated

No machines could be had: a request for nine was turned away, and so was one for seven, ten minutes later. **So the final code has never run on separate machines, no run there has had
500 jobs/s, and none with a destroyed machine has reached its last read of every row.** The runs above were then the only evidence from real power loss and real clock jumps. Later audits, below, had machines.
Chaos's wiped disks and the simulator's power cuts cover some of that ground, on one machine.

### Chaos at the default load

60 s, fresh seeds, 500 jobs/s offered, 10 inputs, time bounds on. No run had a violation or lost a healthy lease, and none was left out. The p99 includes the outages.

| Commit | Cores | Replicas | Shards | Seed | Faults | Acknowledged | Jobs/s | Commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c86c5e8 | 16 | 3 | 3 | 397072233 | 33 | 55,338 | 394 | 2.6 s |
| c86c5e8 | 16 | 5 | 5 | 3339195996 | 37 | 61,219 | 428 | 2.3 s |
| c86c5e8 | 16 | 3 | 1 | 2276736302 | 36 | 64,078 | 476 | 2.5 s |
| 5bfb39b | 32 | 3 | 3 | 659923016 | 30 | 72,123 | 479 | 2.3 s |
| 5bfb39b | 32 | 5 | 5 | 1174066490 | 40 | 61,374 | 481 | 2.7 s |
| 4372ec0 | 16 | 3 | 3 | 3926157949 | 36 | 58,369 | 454 | 2.5 s |
| 4372ec0 | 16 | 5 | 5 | 4036324654 | 35 | 58,083 | 469 | 1.6 s |

**None averaged 500.** With only the collector's faults, the same load gave 492 and a p99 of 29 ms, so 16 cores can carry it. In the first three runs the slow disks were weaker than stated,
as in any run between b09a4a3 and f9088b1.

### Other checks

| Check | Commit | Result |
| --- | --- | --- |
| Simulator, seeds 810001 to 816000 | c86c5e8 | None failed |
| Simulator, seeds 820001 to 826000 | 4372ec0 | None failed |
| The second recorder, three runs | c86c5e8 | 46 faults, 30,221 writes, 74,048 reads; none of 42 rules broken |
| The second recorder, two runs | 4372ec0 | 35 faults, 29,848 writes, 72,777 reads; none broken |
| `bench overload --victim all`, with the mended delay | 5bfb39b | Goodput was 0.97 of 10,114 jobs/s, and nothing was redone |

### Tests that were changed since the first audit

| Change | Judgement |
| --- | --- |
| A drop no longer explains a run that was listed after it | Stricter: it only removes an excuse. With the old checker put back, both new histories fail. |
| The simulated keeper saves no backup that has ended | The check is unchanged, and the real keeper's new test fails without its fix. But the model asks and saves in one step, so it can never show the freeze that the backup page admits. |
| The replay test lets the verdict memory pass | Right, but the same commit cut its churn from 3,000 to 1,000 and did not say so. It passes with 3,000, which is restored. |
| The lab takes a failed status as "not caught up" | As strict: the clock runs on, under the same limit. |
| The log's tests inject faults on reused files too | Stricter. The tests of reuse no longer run under the race detector, but still run without it. |

### Leases lost under the race detector

The original logs were not found, so we starved race-detector builds of f59b9fb on purpose, each on one core. None reported a race.

| What was starved | Leases lost | Rules broken |
| --- | --- | --- |
| The lab's 13 scenarios at once | Yes: five ended on a late ingest, three on no answer, and one on a missing input | They keep no history |
| Chaos, with its coordinators, beside 100 busy loops | None, through a stall of 23 s | Only time bounds |
| Only chaos's clients, beside 200 busy loops | 64 late verdicts | Only time bounds; no lease ended early |

So starved clients lose leases, and starved coordinators took none away. The guarantees now say so. Two things are inferred, not shown. The last run counted 16 results as "made late", but a history times a result
from when the client library took it, and these starved clients took up to 4.6 s over a commit. The missing input probably belonged to an ingest whose lease had ended, and was collected a second later.

## The third audit

Made by a third model that wrote none of the code, and again no person's review. It began at 35bf431, and read the changes to the core since ef66c3e. Its last runs are of 1912844.
It wrote the fixes below, so it is no independent check of those.

### What is newly promised

| Page | Promise | Checked by |
| --- | --- | --- |
| Security | Credentials work without shard 0. A revocation is acknowledged only once every shard has it. | The recorder, on 6 nodes that lose each group's quorum for 14 s |
| Backup | A restore keeps or revokes the backup's credentials, as told. | The recorder, both ways, and again through the copies alone |
| Architecture | Results of jobs have half of an entry if they need it. | Reading, and a probe: **broken** |
| Architecture | A copy of a committed result is answered without the log. | The simulator's and chaos's verdict rules |
| Replication | A busy leader keeps its term, and a stuck one is replaced 2 s later. | Reading only. A repeat is a duplicate to Raft, so reads stay safe. But a stuck loop costs about 2.4 s, more than the 2 s that promises 7 and 9 allow for a crash. |
| Object store | A listing has every object that outlasts it. | Reading only |

### Findings

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, seed 1019435, one of 100,000 | **A result that was called invalid committed.** Its window had expired, the operator ended retention, and a delayed copy arrived. A writer that ingests those rows again has them twice. A gap in a sequence and a replacement had the same hole. | 16ad471: the lease remembers such results, and they stay invalid. The seed replays to the same event, and passes. |
| Reading the batcher | **Large ingests shut finished jobs out.** It balanced the two kinds by count, and began each entry with ingests, so a turn of 1 MiB left no room, entry after entry. | 6d0aaa1: the balance counts bytes, and outlasts an entry. |
| Repeating `bench overload` both ways | **The benchmark had become weaker.** With 4,000 writers it measured a capacity of 7,220 jobs/s where the cluster did 10,400. So it offered 1.4 times the real one, and reported a goodput of 1.43. | 1912844: 8,000 writers again, which gave 9,727 and 1.08. |

For the first, we could have called "invalid" a verdict of its moment and excused it in the checker. That leaves every writer to learn the truth by closing its lease, so we did not.
Remembering only the highest cutoff is smaller, but mends one of the three cases. The price is that an unchanged result now needs a new ingest once its reason has passed.

For the second, with 20 ms syncs and 30 writers of 1,000 files a commit, a lone worker did 7 jobs in 11 s, and its slowest commit took 3.09 s. After the fix it did 42, and 0.22 s.
Two loads of 300 files a commit had shown only 0.77 and 0.28 s, since a turn that does not fill the entry lets results in. Under `bench overload --victim leader`, goodput was 0.37 in one run
with the old batcher, and 0.78 and 0.88 with the new. It still fell because ingests filled every entry, so that the workers idled: see [overload](#overload).

### Runs

Chaos ran at the default load on 16 cores, beside the simulator, with time bounds on. No run had a violation or lost a healthy lease, and none was left out. The p99 includes the outages.
**None averaged 500 jobs/s**; each had acknowledged as many jobs as were offered within 12 s of its end. Only one timed any reassignment.

| Replicas | Shards | 35bf431: seed | Jobs/s | Commit p99 | 1912844: seed | Jobs/s | Commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1247430947 | 446 | 1.4 s | 4182581621 | 439 | 1.9 s |
| 3 | 3 | 2862521981 | 472 | 2.5 s | 3060193929 | 446 | 2.2 s |
| 5 | 1 | 1543597275 | 433 | 3.1 s | 2413596192 | 383 | 2.0 s |
| 5 | 3 | 3144227638 | 421 | 2.4 s | 2435163171 | 442 | 2.8 s |

On separate machines, 1912844 ran for 300 s at 500 jobs/s with 4 inputs, on coordinators of 2 cores. The faults were power loss of one (also silent), of a majority and of all; a partition and a one-way one;
a disk of 20 operations a second; clocks 2 hours ahead and behind; and a destroyed machine that was replaced. Both runs reached their last read of every row, and were judged with time bounds.

| Replicas | Seed | Acknowledged | Jobs/s | Commit p99 | Longest stall while a majority was up | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2993634449 | 300,975 | 499 | 35 ms | 0.8 s | 0 |
| 5, with 75 workers killed | 549676860 | 301,739 | 500 | 63 ms | 0.5 s | 0 |

| Check | Commit | Result |
| --- | --- | --- |
| Simulator, seeds 1000001 to 1100000 | 35bf431 | One failed, above |
| Simulator, seeds 1100001 to 1200000 | 16ad471 | None failed |
| Simulator, seeds 1200001 to 1300000 | 1912844 | None failed |
| The second recorder, three runs, one under the race detector | 16ad471 | 43 faults, 39,399 writes, 90,609 reads; none of 44 rules broken, and no race |
| The second recorder, three runs | 1912844 | 45 faults, 41,953 writes, 111,522 reads; none broken. The last use of a revoked credential was 0.34 s after its revocation. |
| 1,816 random drops from tables of thousands of runs, against a model, with a follower and a backup | 16ad471 | No difference |
| Fuzzing the decoder of runs, 631,788 inputs | 22209d7 | No difference from the generated code |

Nothing here aimed at a shard above 5,000 jobs/s under faults, where doors prefer their own shard; reading shows that this never leaves a worker idle. The separate machines were not secured, and their store had no fault.

### Tests that were changed since the second audit

| Change | Judgement |
| --- | --- |
| `bench overload` has 4,000 writers | Weaker, and undone. |
| Chaos demands that writers catch up, and has 900 slots | Stricter. The added slots make the load no lighter, and no limit, fault or seed changed. |
| Two tests replace the one of credentials without shard 0 | Right: the old one asserted a limit that is gone. A cut-off node's 10 s is still tested. |
| `bench idle` has 64 writers | As strict: it holds the same polls, and one job at a time needs few writers. |
| The lab asks again for its last status, for a minute | No check of the product is looser. The burst that lost its report to this was repeated with more worker machines and an earlier fault, so it is another run. |
| Wording, new flags and new signatures in other tests | As strict. No rule of the checker and no fault of the simulator changed. |
| `removal.txt` no longer commits a replacement that was invalid before | The audit's own change, since that was the first finding. It now demands the refusal too. |

## The fourth audit

Made by a fourth model that wrote none of the code and changed none, and no person's review. It read the two changes since 1912844, and its runs are of cc522d9.
The separate machines had been given back, so their runs remain those of 1912844.

### Overload

With the leader's disk slow, goodput had been 0.78, 0.88, 0.73 and 0.68 of capacity, where it must stay above 0.8. Ingests filled every entry, so a job's round trip took 100 ms,
and 4,000 slots could do no more than 36,000 jobs/s. The fix's author tried two limits on ingests while jobs' results wait; the audit repeated only the first.

| Ingests may have | Goodput in a trial build | Decision |
| --- | --- | --- |
| Half of an entry | 0.89 | Kept: 1706c4b |
| A quarter | 1.04 | Not kept: on paper it would cut capacity when every disk is slow |

The audit made four runs of `tamp-lab bench overload --json`, two at a time on 16 cores each, with nothing else running. All passed, and nothing was redone.

| Seed | The leader's disk: capacity, jobs/s | Goodput over it | Every disk: capacity | Goodput over it |
| --- | --- | --- | --- | --- |
| 985298249 | 43,801 | 0.92 | 8,656 | 1.02 |
| 1980098990 | 42,886 | 0.99 | 8,261 | 1.06 |
| 481973729 | 43,892 | 0.94 | 8,586 | 1.02 |
| 2537680128 | 43,366 | 0.91 | 8,506 | 1.03 |

Half an entry seems to have a price too. With every disk slow, capacity was 9,605 and 9,727 before it, and goodput about 10,400, against 8,800 now. The first capacity is also below the earlier 47,876,
which helps its ratio, though goodput itself rose from about 37,000 to between 39,452 and 42,638. The two builds were not run side by side.

### Reading the changes

**1706c4b could shut finished jobs out again; 0d14a30 mends it.** In cc522d9, once ingests have had their half, results are still charged to the balance between the two kinds, and ingests cannot spend that credit. So it grows without bound
while each entry has 1,024 small ingests and more than 512 KiB of results. If large ingests follow before the small ones have drained, they spend it all at once. That delays results, against promise 10, and loses nothing.

| The batcher alone: 1,000 entries of 100-byte ingests and 900-byte results, then ingests of 40 KiB | Credit | Entries in a row without a result |
| --- | --- | --- |
| 1912844 | 1 KiB | 0 |
| cc522d9 | 357 MiB | 350 |
| 0d14a30, where `Cut` also clears `ahead` when `plainRoom` is spent | 1 KiB | 0 |

It was not tried on a cluster, and no run below aims at it. With steady sizes, in 150 random mixes, neither kind missed two entries in a row. An operator's commands share the ingests' half, and keep their turn.

The audit proposed that one line, so it is no independent check of it. It landed after the runs below; [the fifth audit](#the-fifth-audit) repeated chaos, the recorder and the simulator on it.
One run of `bench overload` for each fault with that line gave 1.03 of 43,885 jobs/s for the leader's disk and 0.99 of 8,618 for every disk, with nothing redone.

cc522d9 stops repeating heartbeats after 1.4 s. A follower with a prompt disk campaigns within 0.5 s more, so a stuck loop costs up to 1.9 s and an election. That is only just within the 2 s of promises 7 and 9,
and is from reading alone: the test counts repeats against the same constant.

### Runs

Chaos ran at the default rate with `--fan-in 4` on 16 cores, beside the simulator, with time bounds on. No run had a violation or lost a healthy lease, and none was left out. The p99 includes the outages,
and two runs came within 0.06 s of its 3 s. **None averaged 500 jobs/s**; the first four had caught up within 3.5 s of their end. Only the last timed any reassignment, and it found 265 timely.

| Replicas | Shards | Seed | Faults | Acknowledged | Jobs/s | Commit p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1865067289 | 37 | 64,651 | 464 | 2.95 s |
| 3 | 3 | 3587147005 | 39 | 67,013 | 486 | 0.97 s |
| 5 | 1 | 32538982 | 38 | 61,551 | 466 | 2.99 s |
| 5 | 3 | 1087274356 | 39 | 61,138 | 476 | 2.89 s |
| 3, for 40 s with `--only kill-worker` | 1 | 1790996289 | 9 | 40,460 | 481 | 12 ms |

| Check | Result |
| --- | --- |
| Simulator, seeds 2000001 to 2173000 | None failed. Its entries never fill, so it says little of the batcher's change. |
| The second recorder, on secured clusters of 3, 5 and 6 nodes; seeds 3338834050, 3705784052 and 2785275332 | 48 faults, 40,870 writes, 108,957 reads; none of 44 rules broken. The last use of a revoked credential was 0.24 s after its revocation in a calm, and 3.52 s in a fault. |

### Tests that the third audit changed

| Change | Judgement |
| --- | --- |
| `removal.txt` (16ad471) | Stricter. Every earlier answer is still demanded, and one refusal more. It fails if a replacement's refusal is forgotten or not looked up, or if its rows are not added up. |
| `bench overload` has 8,000 writers (1912844) | As strict as before 7b6bac0, which also had 8,000. Goodput was at most 1.06 of the measured capacity, so at least 1.88 times what the cluster did was offered. The test of the defaults still covers a flag, a scenario and the slots. |

Two planted faults passed all of the catalog's tests: replacing a run of a job that is not quarantined, and forgetting a replacement that was refused for its row count. The scripts missed the first before 16ad471 too.
The code is right in both. The other late changes to tests, the lab's repeated status call and `bench idle`'s 64 writers, loosen no check as they are described; their code was not read again.

## The fifth audit

Made by a fifth model that wrote none of the code and changed none, and no person's review. 0d14a30 fixes the batcher's drifting balance: `Cut` clears it before each turn once ingests
have had their half, so they can save up one turn at most. These runs are of that code, on 16 shared cores. None aims at the drift itself, which the batcher's new test does.

| Check | Result |
| --- | --- |
| `bench overload`, one run, seed 3086552045 | Goodput was 0.94 of 47,712 jobs/s with the leader's disk slow, and 1.00 of 8,765 with every disk. Nothing was redone. Its first seconds overlapped another benchmark. |
| Simulator, seeds 3000001 to 3020000 | None failed |
| The second recorder, 3 nodes, seed 68982550 | 14 faults, 5,827 writes, 12,126 reads; none of the 43 rules that it reached was broken |

Chaos ran with 3 shards, 500 jobs/s offered and time bounds on. No run broke a safety rule or lost a healthy lease, and none was left out. The p99 includes the outages, and is over 3 s in the last run.

| Replicas | Inputs | Seed | Faults | Acknowledged | Jobs/s | Commit p99 | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 10 | 548969266 | 33 | 85,265 | 214 | 2.66 s | **1** |
| 5 | 10 | 3666000264 | 37 | 88,717 | 232 | 2.79 s | 0 |
| 3 | 4 | 2354330375 | 34 | 62,858 | 442 | 2.55 s | 0 |
| 5 | 4 | 820073783 | 41 | 66,332 | 459 | 3.41 s | 0 |

**One job started late, against promise 9, and the cause is not established.** It was due at 96.06 s, while the writers caught up after the faults, and had not started 1 s later although a slot was idle.
The first two runs shared their cores with each other, the recorder and the simulator, and the load average reached 263. Another shard stalled for 0.7 s in that same second with no fault injected,
so a lack of CPU is likely, but it is not shown. That seed was not run again. The runs with 4 inputs began before this verdict was known, and are a lighter load, so they do not clear it.

The history narrows it. No shard granted anything from 96.5 to 97.0 s, the commits answered just after had taken up to 1.4 s, and the next job of that table and window started at 97.15 s.
So the whole cluster stood still, and this job was not passed over. The race tests were running on the other 16 cores and the same disk. The history cannot say whether the machine or Tamp stalled. [Later experiments](a-late-start.md) point to the disk.

## The sixth audit

Made by a sixth model that wrote none of the code and changed none, and no person's review. It read the changes since be25f4f, and aimed at them while they were being made.

### A third recorder

It uses only the public client and the S3 adapter, shares no code with `internal/check`, and is kept outside the repository. Each file stands for a range of its cell's rows, so the check is exact and cheap enough for 30,000 jobs/s.

| Promise | What the record must show |
| --- | --- |
| 1, 2, 12 | No read or commit has a version below one that anyone had seen before it began. Some readers know one node only. Every node ends at the last acknowledged version. |
| 3 | Each listing, be it plain, filtered, pinned, followed or resumed, is field for field the sum of the acknowledged changes up to its version, and has each cell's rows once and in order. |
| 4 | No token recurs. No input is granted while an earlier lease on it is open, or merged twice. |
| 5, 6 | Bad results, late copies, altered copies, replayed sequences and zombies each get the verdict of the table, and every sound result commits. |
| 7 | No renewed lease or pin is lost. A dead worker's job comes back after its lease, and within the bound. |
| 8, 9, 10 | No throttling without a fault at 500 jobs/s. A job beside idle slots starts in time. Commit p99, hot and cold apart. |
| 11 | Inputs, pinned files, young listings and live files can be read, and the store ends with only the live files. |
| Security | A new credential is never refused, and a revoked one ends in time. |

Six bugs were planted in a scratch copy, five of them together, and each was caught: reads without the leader, a listing memo with too short a key, no delete delay, expiry 1.5 s late,
a retry that hears "late", and a lent state that claims three entries more than it has. Probes in another copy showed that its fast load reaches steering, slowed ingests and overlapped entries.
It has no retention, imports, drops or restores, which the second recorder had; that one was not kept.

### Findings

| Found by | Fault | Fix |
| --- | --- | --- |
| The recorder on separate machines: one start of 8,020 took 1.27 s | **A job starved beside idle slots while another format had a backlog in its shard**, against promise 9. A door compared one format's offer with its claims in flight for all formats. On one node with 10 ms syncs, the job had not started after 10 s. It is as old as the door: chaos has one format, and the simulator's backlogs are short. | 033eaa9 counts claims by format. The same job starts in 24 ms. |
| Simulator, seed 5199194 | **A listed file was deleted early**, against promise 11. Garbage allows for the clock being 500 ms past its entry. When a stall ended and several overlapped entries were applied, the clock ran to 500 ms past the last of them. So the delete delay could be up to 500 ms short. | 785a7ce: the clock is capped as each entry is applied. With only stalls of quick disks, 11 of 3,000 seeds failed before, and none after. That mix is now a test. |
| A probe of one table that had no workers | **Slowed ingests delayed results**, against promises 8 and 10. With 100 ms syncs and 4,000 writers, d4e268f took commit p99 from 0.82 to 3.56 s and the rate from 8,231 to 800 a second, and nothing reported throttling. | 556b75e reverts it: 0.82 s and 8,149. |
| The recorder, with an overloaded store | Orphans stayed 4.6 minutes after the drain, where the recorder allows 2.5. One sweep of suspect tables took nearly 5 minutes, and then rested as long. | 535299f: it rests for a minute at most. |
| Simulator, seed 5140939 | A false alarm. The checker timed a job from its inputs' ingest, although only a later removal had made them adjacent. | 6ab3bc8 |
| An export with a slow reader | An export that lost its race with expiry failed, rightly, but left its mark for ever. No export that succeeded lost a file, in three runs of 150. | 0d05ba0 |
| Export, override, then the runbook | The override lost the export's mark, so resuming deleted the manifest's files. | Only stated: export again after an override. |
| Logs and status | A slow log was blamed on disks while a follower was copying. A copied snapshot counted as jobs a second. A suspended credential works while shard 0 is down, if a shard that was not overridden vouches for it; that is safe, but was not said. | 2409aaf, 8dbe85f |

The audit proposed most of these fixes, so it is no independent check of their design. No revoked credential got in after an override, with 5 members and 3 replicas.
Parquet files from pyarrow and DuckDB, with values over each type's whole range, read the same in both after a merge; before c95a86b that check fails.

**Throttling for a slow log (bb77e23) excuses nothing in a check**: neither checker reads the status. It does widen promise 9's exception on paper, since any stall of a majority's disks now counts as overload.
At 500 jobs/s it showed only while every disk was slowed, or while one member was down and another copying.

### Runs before the freeze

| Check | Commits | Result |
| --- | --- | --- |
| Simulator, seeds 5000001 to 5220000 | 2e25ae1 to 6827410 | Two failed, above |
| Simulator with every door crowded, seeds 5300001 to 5308000 | 6827410 | None failed |
| The recorder on one machine, 21 runs: up to 64 shards, 30,000 jobs/s and ingests of 8,000 files; donors killed or frozen during a copy | 2e25ae1 to 6827410 | No violation. Two had probes built in. |
| Separate machines: chaos and the recorder with no fault, and with 7 | 2e25ae1 | No violation, and no throttling |
| Separate machines: the recorder at 12,000 jobs/s with TLS, through 9 power losses of all | c95a86b | No violation |

### Runs on the frozen code

The code was frozen three times, since the runs on the first found two of the faults above. Seeds were fresh, time bounds were on, and no run is left out. Local runs had 32 cores, one run at a time;
a build or a unit test overlapped a few of those on the first two commits. Every p99 includes the outages.

| Chaos at its defaults | Nodes, replicas | Seed | Faults | Acknowledged | Jobs/s | Commit p99 | Slowest start |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 785a7ce | 3, 3 | 3741415264 | 36 | 64,846 | 455 | 1.90 s | 70 ms |
| | 3, 3 | 2733883212 | 31 | 69,637 | 425 | 1.12 s | 165 ms |
| | 5, 5 | 1407685468 | 41 | 66,429 | 466 | 2.56 s | 105 ms |
| | 5, 5 | 227832179 | 41 | 67,274 | 463 | 2.65 s | 150 ms |
| | 6, 3 | 3267903959 | 35 | 61,374 | 494 | 1.53 s | 57 ms |
| For 40 s, only killing workers | 3, 3 | 2211166408 | 9 | 41,124 | 488 | 30 ms | 46 ms |
| 535299f | 3, 3 | 1915675964 | 38 | 68,640 | 425 | 2.93 s | 72 ms |
| | 5, 5 | 1753677569 | 36 | 70,408 | 457 | 3.08 s | 174 ms |
| 033eaa9 | 3, 3 | 612798121 | 39 | 77,018 | 423 | 3.06 s | 91 ms |
| | 3, 3 | 1931825423 | 44 | 73,510 | 435 | 3.10 s | 107 ms |
| | 5, 5 | 3240207299 | 44 | 62,019 | 480 | 1.46 s | 11 ms |
| | 5, 5 | 3663245289 | 37 | 69,112 | 435 | 2.29 s | 139 ms |
| | 6, 3 | 2165722864 | 32 | 63,836 | 483 | 2.36 s | 56 ms |

None had a violation or lost a healthy lease. **None averaged 500 jobs/s**; each had caught up within 7.3 s of its end. Three are over 3 s only by counting outages and overload, in which promise 10 does not hold.

| The recorder on one machine | Runs | Faults | Acknowledged | Violations |
| --- | --- | --- | --- | --- |
| 785a7ce, 500 jobs/s: 3, 5 and 6 nodes, two with TLS; one aimed at copies | 4 | 46 | 260,924 | 0 |
| 785a7ce, 14,922 jobs/s | 1 | 11 | 1,661,767 | 0 |
| 785a7ce, 6 saturated shards and a stuttering member, 48,958 jobs/s | 1 | 7 | 2,934,671 | **19 late starts**, up to 5.7 s |
| The same faults on a trial of the first fix, 32,724 jobs/s | 1 | 6 | 1,972,217 | 0 |
| 535299f, 500 jobs/s, TLS | 1 | 12 | 54,912 | 0 |
| 033eaa9, 500 jobs/s: 3 replicas with TLS, and 5 | 2 | 22 | 131,273 | 0 |
| 033eaa9, saturated as above, 37,552 jobs/s | 1 | 6 | 2,253,957 | 0 |

On separate machines, two clusters shared the coordinators' 2 cores and their faults: an open one under chaos, and one with TLS under the recorder. Both were offered 500 jobs/s of 4 inputs.

| Commit | Chaos: replicas, seed | Jobs/s | Violations | Recorder: replicas | Jobs/s | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 785a7ce | 5, 2570785214 | 259 | 0 | 3 | 385 | **Orphans stayed** |
| 785a7ce | 3, 278641828 | 499 | 0 | 5, metadata only | 522 | **1 late start**, 1.27 s |
| 535299f | 5, 1561106230 | 499 | 0 | 3, metadata only | 517 | **2 late starts**, up to 1.27 s |
| 535299f, with only clock jumps and a power loss of all | 5, 1548707260 | 323 | 0 | 3 | 395 | **1 late start**, 1.01 s; the orphans went in time |
| 033eaa9 | 5, 2167334229 | 499 | 0 | 3, metadata only | 519 | 0 |
| 033eaa9 | 3, 1559910078 | 499 | 0 | 5, metadata only | 521 | 0 |

These were the faults, with the stalls that chaos saw on 033eaa9.

| Fault | Longest stall of commits, 3 replicas | 5 replicas |
| --- | --- | --- |
| One machine loses power, and its unsynced writes, for 6 s | under 0.5 s | under 0.5 s |
| The same, silently | under 0.5 s | under 0.5 s |
| One is cut off from its peers for 10 s | under 0.5 s | under 0.5 s |
| One can hear its peers but not reach them, for 10 s | 0.8 s | under 0.5 s |
| One disk does 20 operations a second, for 15 s | under 0.5 s | under 0.5 s |
| One clock jumps 2 hours ahead, and another 2 hours back | under 0.5 s | under 0.5 s |
| All lose power, for 8 s | 9.2 s | 9.3 s |
| A machine is destroyed, and an empty one takes its address 70 s later; of five, another loses power meanwhile | 0.5 s | under 0.5 s |

In the first and fourth, two loads of real files were more than the store's disk could sync. That was our mistake in the first, and repeated on purpose in the fourth.
Only the first late start was traced to the starved format. The others fit it, and on 033eaa9 none of 14,769 starts there took 1 s, with or without a fault.

A last run of 033eaa9 offered the recorder's cluster 12,000 jobs/s through 5 power losses of all, and a wipe while another member lost power. It broke nothing in 881,697 results. But it reached only 5,888 jobs/s, half of the run before the freeze.
The machines had become slower: with no fault, alternately, c95a86b then did 8,625 and 8,733, and 033eaa9 did 9,326 and 9,043.

| `bench overload` | Seed | The leader's disk: capacity, jobs/s | Goodput over it | Every disk: capacity | Goodput over it |
| --- | --- | --- | --- | --- | --- |
| 785a7ce | 2322820620 | 64,241 | 0.87 | 8,734 | 1.02 |
| 785a7ce | 1229653576 | 67,704 | 0.85 | 8,667 | 1.05 |
| 033eaa9 | 1199548746 | 59,151 | 0.92 | 8,633 | 1.03 |

Nothing was redone. The first ratio has little room above 0.8, and the authors saw 0.67 to 0.97 on 8 busy cores.

| Simulator | Commit | Result |
| --- | --- | --- |
| Seeds 5500001 to 5600000 | 535299f | None failed |
| Seeds 5600001 to 5700000 | 033eaa9 | None failed |
| Every door crowded, in a scratch copy: seeds 5700001 to 5712000 | 033eaa9 | None failed |

The early deletion showed in one general seed of 220,000, so 100,000 clean seeds do not rule out a fault as rare. `TestSeeds` itself never crowds a door.

### Tests that were changed since the fifth audit

| Change | Judgement |
| --- | --- |
| The checker times a job from the removal that made it possible | Right, and tested both ways. Stricter too: a removal no longer waives the table's later starts. |
| The checker keeps short polls, for the slowest start | As strict: the same waits are violations. |
| A silent node is left after 750 ms, not 1 s | Stricter upper limits, and a window as wide. |
| A paused table's drop is refused; an override suspends credentials; deleting backups needs more flags | Each test now demands the refusal, and then all that it did before. The simulator retries a refused drop only in seeds with overrides. |
| Tests of a damaged snapshot file on a donor | Right: donors no longer read that file. A test of real nodes shows that copies survive its damage. |
| The stored fixture was rewritten three times, and its list of commands became one of fields | Stricter. Nothing was released yet; that the older samples still opened is their authors' account. |
| A replica seed with 200,000 pending events fails | Stricter. |
| The slow listing's test has a second case | The first is unchanged. |
| Tests of zeroed log files, held commit notices and slowed ingests were removed | They went with their features, and the test of a damaged log is as it was. |
