# The final checks of level 5

**Outcome.** No run lost an acknowledged row, gave a wrong answer or broke a time bound. The review found one gap in the guard of window lengths, and one check that had lost its test. Both are fixed.
None of the faults that were [seen and not traced](../docs/known-issues.md#seen-and-not-traced) came back, so their causes are still unknown.

A model that wrote none of the product made these checks. They are of 009cb9b3, unless a row says otherwise. They shared 32 cores with the full CI and the simulator, at a load average of 40 to 180, so their times are no measure of speed.

## Chaos

Every run had a fresh seed, and every one passed with no violation. All but the disasters had their time bounds on.

| Flags | Seed | Load: s, jobs/s | Faults | Results acknowledged | Slowest start, ms | Commit p99 with a majority, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `--last-release`, from cea13d4a | 935643552 | 120, 250 | 54 | 92,701 | 682 | 502 |
| The same, with `--tls` | 573471373 | 90, 150 | 40 | 32,371 | 173 | 304 |
| `--minority` | 710541315 | 60, 500 | 23 | 92,213 | 471 | 416 |
| `--move-store --packs` | 10849185 | 60, 250 | 27 | 36,995 | 318 | 309 |
| `--move-store --ageing --python` | 899325101 | 60, 100 | 30 | 18,404 | 121 | 127 |
| `--only reboot-all,kill-all` | 473073876 | 60, 200 | 16 | 29,275 | 292 | 193 |
| `--resize --uneven --names` | 727024328 | 60, 80 | 37 | 21,822 | 324 | 226 |
| `--crowd` | 336208750 | 45, 500 | 19 | 244,631 | 80 | 1,594 |
| `--only reboot-all`, at 788f6949 | 3032592489 | 45, 500 | 10 | 63,132 | 293 | 185 |
| `--move-store --nodes 5 --replicas 5 --shards 6`, at 788f6949 | 3212112631 | 45, 100 | 20 | 12,580 | 50 | 75 |

`--disasters 1 --packs` (seed 676087011) passed too. So did `--disasters 2` at 788f6949 (seed 1801406029), which has the last fix to takeovers.

All nine moves of the store in the table ended, and so did the deletions. No process ended by itself. The two runs with only faults of all nodes had 18 reboots of all, and no late start. But starts during an outage have no bound, and that excused a third of theirs.

## A record of what clients saw

A recorder and a checker that are not in this repository logged every call and answer in nine scenes, and judged them against 36 promises of the brief and the manual. All 36 held.
The scenes had 70 faults of members, links and the store, among them old and empty disks, power cuts that drop unsynced writes, and the loss of every disk. Workers had 253 more. The checker caught all 73 faults that were planted in a record.

One scene is the brief's burst, with no bytes: 4,000 tables, 600 workers and 39,779 results, through four faults. Its commit p99 during those was 89 ms.

That checker's author had added two exceptions after it flagged them. Each was read against [the guarantees](../docs/guarantees.md):

| Exception | Judgement |
| --- | --- |
| A part of a large merge may be late if another part failed meanwhile. It excused 8 results. | Allowed: a slice's outputs are discarded if its merge ends, and the inputs stay. It is looser than it could be, since any one failure of another part excuses, whether or not the merge ended. The table of verdicts does not name this cause of *late*. |
| After the loss of most disks, what was heard in the last 10 s may be undone. | It is just what promise 1 says. A deletion that is open again must still end, and every record must still be there once after its writer replays. |

## The scripts of earlier faults

All 343 runs of the scripts that reproduce earlier faults were made, and all 21 random loads, which passed. In 37 of those runs the script was a copy that had been adapted to a documented change, and 30 outdated originals were left out. About two thirds ran twice. Four scripts did not exit with 0 at least once:

| Script | Cause |
| --- | --- |
| MinIO's restart hides abandoned uploads | A known issue. |
| Four of five members wait after a power cut | [As documented](../docs/deploy.md#surviving-a-second-failure). It passes with `--trust-disk`. |
| A salvage must not double a restored table | A race in the script. The store had the table's drop and not its restore, so there was no table to scan. With that order forced, the salvage gave the same message, which says to repeat the restore. After that and a second salvage, each row was there once. |
| A table is created while the store is empty | A race in the script, which showed in two of five runs. If the cluster looks at the store first, its store lease ends, and it rightly creates nothing. With that order forced, tables and backups could be made again once the store was back. |

## The last fixes to rebuilds

9af5d5ed and f453517d changed three tests.

| Test | Judgement |
| --- | --- |
| `TestConsentRepeatsNamedDeletionsAndSparesLaterWrites` | It demands the same refusal, but that now comes from the comparison with the record. So nothing tested the later check that a repeat removes no more rows than the deletion did: with that check off, the tests of consent and deletions passed. `TestConsentTakesNoRepeatThatRemovesMoreRowsThanTheDeletionDid` now fails then. |
| `TestConsentBringsBackNoRowThatWasDeletedFromASibling` | As strict. Only the message changed, and it fails if its check is taken out. |
| `TestTheListsOfWhoMayCallAgree` | As strict. It has one exception fewer, and a new test covers that call. |

These were then tried on three secured coordinators:

- **A misnamed `--deleted-where`.** Eight conditions that differed from the record were refused. One differed only beyond the end of its description, and one only in spelling. The right ones gave the right rows.
- **An admin with `--tables`** rebuilt its tables, from a replay and with a loss, which was logged. Each node gave it the same denial for another's table as for one that does not exist.
- **A writer** could rebuild exactly, and not with a loss. That denial is not logged. If the writer names a deletion, the message advises `--undo-deletions`, which is denied too.
- **Retention on unequal windows** kept each table's length, with and without `--prefix`. But `table retain TABLE off --window-length 1h` shortened a week to an hour unasked, and the next retention then dropped a window early. 87063950 fixed that.

## Not checked

- The record leaves out Iceberg, `--exec`, retention, imports, rebuilds, upgrades, changes of members and the slowing of deep cells. Chaos and the scripts cover some of those. Nothing ran to saturation, or on separate machines.
- Chaos did not run with `--grow`, `--noisy`, `--next-release` or `--lines-merger`. No run's load lasted over two minutes.
- Neither the record nor the scripts were repeated after the three fixes that followed 009cb9b3: to takeovers, to window lengths, and to `Top` behind a proxy.
- [The simulator's fresh seeds](bugs/the-last-fresh-seeds.md) and [the timing against the last release](against-the-fifth-release.md) have entries of their own. Data of earlier releases was opened only by CI, the two upgrades and some of the scripts.
