# Backups that lack links, and other late seeds

**Found by** a model, in the simulator: about 82,500 fresh seeds each of `TestSeeds` and `TestDisasters` at cf1c4402, and fewer of the other kinds. The seeds hold only at that commit. The first table is what was known at first, and [the second](#what-they-turned-out-to-be) what tracing showed.

| Seeds | What is known |
| --- | --- |
| `TestDisasters` 401030739, 401100135 | The system's fault. After a move, an epoch's backup is marked complete in a store that lacks its links, since `registrar.complete` lets such a backup through. Why the move went ahead was not traced. |
| 401200913, 402012237, 402014332, 402030026, 402064348, and 403006285 at 878dfed0 | A backup lacks a link or a file. Not traced. |
| 402055911 | A link is settled in the new store while the old one ends with no seal. Not traced. |
| `TestAgeing` 401180023 | An epoch begins although a member has kept its marker. That member's log was empty. Not traced. |
| `TestSeeds` 402035843, 402043407 | A live file is not in the store. Not traced: [two others](four-late-seeds.md) with that message were false alarms. |
| 402046632, 402060725 | Slow commits, and late starts, with one replica. Not traced. |
| At 878dfed0, `TestDisasters` 403011360 and `TestSeeds` 403011728 | A link lacks a row which a settled link had, and slow commits with one replica. Not traced. |
| `TestDisasters` 302040448 at c3696d95, 302050248 at e7e3b211 | The checker's fault. After a rollback, the restore was repeated with the store's last time, and the checker kept the time first asked for. It is unchanged. |

## What they turned out to be

No live file was lost. [The checker's faults are mended](../review-of-the-checkers-false-alarms.md).

| Seeds | Whose fault | Cause |
| --- | --- | --- |
| 402064348, 402014332 | Tamp's | [A shard held another part of a backup](a-shard-held-another-part-of-a-backup.md) |
| 402055911 | Tamp's | [A takeover passed a seal](a-takeover-passed-a-seal.md) |
| 401030739, 401100135, 401200913 | The checker's | Each move had `--allow-missing`, and the backup was listed as missing. The checker took links that the move had copied for ones made there. The first guess, above, was wrong. |
| 402012237, 402030026, 403006285 | The checker's | The backup had rightly been disowned. |
| 402035843, 402043407 | The checker's | It took the last inventory before a zombie writer had woken. |
| 403011360 | The checker's | It kept the time that a restore had first asked for, as in 302040448 and 302050248. |
| 402046632, 403011728 | The checker's | It never recorded the last outage of a lone replica. |
| 401180023 | The checker's | It wanted a lost marker of a member that had never had one. |
| 402060725 | Tamp's | [Workers in backoff never met a cold cell's runs in memory](a-cold-cell-starved-beside-a-backoff.md). |

## Fixes that are left to try

These come from reading the code behind [the losses that no store knows of](what-no-store-knows.md).

- `noteSilence` needs 7 s, but with a short `--ship-every` an image can win the store after 3 s.
- `goesOnElsewhere` admits a recovery into the old store even while the moved cluster answers.
- A cluster that is cut off acknowledges ingests beyond its list for a salvage, and could throttle them.
