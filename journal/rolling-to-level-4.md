# How does a cluster roll to level 4, and what did that round of fixes cost?

## The problem

Level 3 was released at dc786b82, and many fixes change how an entry applies. No real level had rolled through this catalog. Its fixtures had no log of level 3, so nothing would have noticed a new rule that lacked its level, until replicas differed in an upgrade.

## Options

| Option | |
| --- | --- |
| Freeze a third copy of the catalog | 17,000 lines, and a cold upgrade. Not built. |
| Add a scripted fixture, as for earlier levels | It reaches only the rules that its script thinks of. Not built. |
| **Branch on the level, and replay logs that the release's own tests applied** | Chosen |

A patch to dc786b82 recorded every entry that its tests of the catalog, the planner and the chores applied, and those of 16 seeds each of six simulations, with the digest after each. That gave 5,917 distinct logs, all of which the release replays, in 44 s.
The repository has 571 of them, in 1.3 MB, which replay in a second: `TestAReleasesLogsReplayToItsStates`. A takeover's adoption happens outside the catalog's apply, so these logs do not cover it.

A kind of command says which level it needs, and the door stamps that.

## What went wrong

A tester, which was a model, had a cluster with members of both releases take over a history of level 4. The new member applied what the old ones refused. A takeover now compares the levels first.

## Cost

dc786b82 against 477e5944, which has most of the fixes. Three runs each, alternating, with fresh seeds, on 16 cores of a quiet AMD EPYC machine. Each figure is one run, in order.

| | dc786b82 | 477e5944 |
| --- | --- | --- |
| `cycle --ship --duration 7s`, metadata only: jobs/s | 13,921; 16,726; 16,637 | 17,021; 16,479; 16,948 |
| Its commit p99, ms | 26; 17; 18 | 15; 17; 19 |
| `burst --jobs 10000`, real files: jobs/s until the last commit | 997; 998; 1,006 | 1,119; 1,065; 1,048 |
| Its commit p99, ms | 105; 123; 115 | 115; 115; 162 |
| Garbage files left at the last commit | 74,150; 71,380; 67,710 | 81,240; 83,340; 72,550 |

So the commit path shows no cost. More garbage was left at the last commit, and the time until it was gone was not compared.
