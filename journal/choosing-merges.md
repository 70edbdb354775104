# Numbered tiers, and merges in parts

**Decision, which stands:** a cell numbers its ingests and merges aligned blocks of them, whatever their bytes. Further rules bound dead rows, settle a quiet
cell and purge tombstones. A merge still reserves whole adjacent runs, and a large one is cut and packed into bounded jobs. [Merging](../docs/merging.md) has the rules.
This overturns [which runs to merge](merge-policy.md).

## The problem

The old rule took ten adjacent runs of like size, or everything once quiet, and nothing of 1 GiB or more. It was tuned on small files of one distribution.
At real sizes it stranded uneven files, rewrote a whole cell for one row, and never freed a dead row in a large run.

## Two policies on real files

`tamp-lab bench policy`: sstables, a real store and three coordinators, on 8 cores of a busy machine. Sizes and limits are divided by 64, except in the first three rows and the trickle's flushes.
The old policy is 25f8d25, with the scenario copied in. *Rewrite* is bytes merged for each byte ingested, and *space* is listed bytes over live bytes. One run each, unless several figures are given.

| Stream | Like sizes (old) | Numbered tiers, in parts | Aim |
| --- | --- | --- | --- |
| 300 uneven files: runs | 39 | 3, 3 | 3 |
| 3,456 uneven files: runs; rewrite | 36; 4.9 | 18, 18; 2.8, 2.7 | 18 |
| 100,000 files of rising keys: files at rest | not run | 10 | 16 |
| Rising flushes of 32 MiB: rewrite | 2.0 | 1.0 | 1.1 |
| 10 KiB 96 times onto 900 MiB: rewrite | 1,427 | 5.4 | 10 |
| Uniform overwrites of 50 GiB: rewrite / peak space / peak runs | 1.8 / 4.0 / 145, and growing | 5.8 / 1.52 / 37 | 7 / 1.6 / 45 |
| Skewed overwrites | 1.7 / 2.6 / 69, and growing | 3.5 / 1.52 / 44, and 3.5 / 1.54 / 55 | 4 / 1.6 / 45 |
| Either, at rest: space; runs | 4.0; 131 and 2.6; 40 | 1.0; 1 | 1.25; 5 |
| Every key deleted: left | All | Nothing | Nothing |
| 2% deleted, with a purge period of 10 s | Never freed | Freed in 9.2 s, by reading 9 files of 406 | |
| 2% deleted, or one late row, and a forced merge: files read of 406 | No merge | 9; 1 | Those that overlap |
| Ten overlapping full runs: sooner than one job; rewrite | No merge | 4.7, 4.3, 4.7; 1.0 | 4; 2 |
| The same, with one file in each | No merge | 2.2, 2.3, 2.4; 2.0 | 2.5; 2 |
| A live cell beside 720 backfilled ones: peak runs, and alone | 197, 12 | 21, 21 | Twice those alone |

The overwrites ran with `--flush-gap 50ms`, and the old policy's with 25 ms, which it kept up with. The ten runs had `--shrink 16`. No job read over 1.5 full runs.

**Measured again,** on a quiet machine of 32 cores with a real disk, after the workers had become faster. The uneven files, the trickle, the deletes, the late row and the live cell were as above.

| Stream | Figure | Aim |
| --- | --- | --- |
| Uniform overwrites, a flush every 25 ms; every 50 ms | 5.8 / 1.53 / **46**; 5.8 / 1.52 / 38 | 7 / 1.6 / 45 |
| Skewed overwrites, likewise | 3.5 / 1.53 / **48**; 3.5 / 1.51 / 41 | 4 / 1.6 / 45 |
| Ten full runs: on the disk; with the store in memory | **3.6 to 3.8**; 5.4 | 4 |
| Ten single files, likewise | **1.9**; **2.1 to 2.3** | 2.5 |
| 100 short jobs beside long ones, in one shard; in two; alone | 4.8 s; 6.0 s; 2.1 s | 10.2 s |
| A live table beside 40 backfills: peak runs | 43 | 80 |

The runs at 50 ms, the rising keys (10 files; rewrite 1.0) and the one figure of 5.4 are from a shared machine. The ten runs and the ten files have three runs or more, and the rest one each.

**Where it misses.**

- Peak runs follow the workers' delay: each flush that arrives while a job runs is one more. At full size, a flush every 25 ms is 1.3 GB a second into one cell.
- On the disk, both kinds of ten runs write about 850 MB a second in parts, which we take for the disk's limit.
- Ten single files need three rounds: one rewrite to learn keys, nine cuts, and nine packs. That allows 3.1 at best, and jobs side by side in one worker each took about half as long again as one alone.
  Guessing cut keys between a file's first and last would spare a round, but real keys are far from even, and a wrong guess costs a third rewrite. It was not built.
- A live cell alone has more runs than it had: 21 against 12. The old rule merged a small output with nine fresh runs, and the new one waits for ten outputs.

Changing a table of a million cells at first delayed other tables' commits by up to 130 ms. [Cheaper scans](cells-without-jobs.md) brought that to 8 to 35 ms, and [the rest](marks.md) was the `GOMAXPROCS` governor.

## Planted bugs

Each was put into the catalog by itself. The figures count failures among the model test's 60 seeds and the simulator's 200 fixed ones.

| Bug | `TestMergesInPartsKeepEveryRowAndConverge` | `TestSeeds` |
| --- | --- | --- |
| A file is left out of its island | 58 | About 49 |
| A run moves past one that it overlaps | **0** | **0** |
| A cut may drop tombstones | 24 | About 25 |
| Tombstones are dropped above an older run | 32 | About 26 |
| A file that a merge kept is collected | 60 | About 54 |
| Inputs go although their output has moved and is missing | 35 | **0** |

The second needs a purge that leaves two overlapping runs as they are, which random steps seldom make. `TestAPurgeMovesNoRunPastOneThatItOverlaps` now catches it. A move *into* a run that it overlaps fails the model test.

## Other designs

These were compared in a model with real keys and no failures, before anything was built. Uniform overwrites again, as rewrite / peak space / peak runs.

| Design | Uniform | Files written | One late row, forced |
| --- | --- | --- | --- |
| Generations, with jobs by file as in LevelDB | 7.6 / 1.2 / 27 | 112,000 | 128 MiB |
| These rules, with every merge as one job | 4.1 / 1.8 / 48 | 10,400 | 50 GiB |
| **These rules, in parts** | 6.2 / 1.5 / 37 | 21,600 | 128 MiB |

Jobs by file hold less space, but write five times the files and need a new kind of reservation. Parts need only one record that holds runs, and their jobs are ordinary ones.

## What building it changed

- **Runs move only whole, and only into the run before.** The model moved any lone file to the oldest run. But the collector must find a job's outputs before it deletes the inputs, and could then
  only search the cell. Now a live file is always in the run at or before the place where it was committed. Only a purge loses by it, and that needs no moves.
- **The rule of space also takes the large runs that follow.** Taking the fewest, ten imported runs would merge as two, then three, then five and so on.
- **A tombstone's age is kept for each run, not each file.** A purge takes every island with tombstones in its runs, so it needs no more.
- **Ages have their own clock.** Shard time stands still in an idle shard, so a purge would never fall due. Logging a tick five times a second for a day was the alternative.
- **Only the leader plans.** Followers used to keep hints, for a quick failover. Ages are now in the runs, so a new leader can derive everything: `BenchmarkLead` took 0.2 s for a million runs in deep cells,
  and [at first](cells-without-jobs.md) 2.7 s for half a million cells at rest. New ingests are planned meanwhile.
- **The backlog counts only pairs that will merge.** A cell at rest now keeps a few runs. Counting those would leave every script that waits for 0 waiting, and could hold writers back for ever.
- **A quiet cell joins the small files that parts have left.** The simulator found packs that each lost most of their rows, and left more files than promise 14 allows. One more round of the same merge
  mended that, except where the merge was given up for a quarantined file. A run's record now says that parts changed it. The flag is cleared when joining makes no fewer files, so a merger that ignores the target size causes no endless rewriting.
- **A pack's outputs join the oldest run that has room.** They used to join the oldest, so a merge had to stop at 8,000 files, and no purge reached a tombstone beyond those.

## Wrong guesses

- Work for workers that honour cuts was first put off for a minute whenever another worker looked at it. In the simulator, idle workers then sat beside full runs. It now has an offer of its own.
- A new leader first counted every complete block towards `max_backlog_bytes`, those of full runs too. With no worker to show that they could not merge, writers waited for ever.
- A merge was given up when no such worker had asked for ten minutes, although they were all busy with its cuts.
