# A review of the tests of packs and slices

**Problem.** Packs, slices, slowed writers and the wait for a cell's usual gaps changed many fault tests. A changed fault test must be as strict as the old one.
A model that wrote none of those changes reviewed them, from 70c711f6 to 7ccfb36e.

**Method.** It read the differences in existing files of the checker, the simulator, the chaos runs, and the tests of disasters, compatibility, chores, the core and `s3store`.
It also read `packs.go` of the checker, the simulator and the chaos runs, the checker's `slices.go`, and the changes to `docs/guarantees.md` and `docs/limits.md`.
**Every verdict is by reading alone, unless its row says what was run.** No bug was planted, and no seed or chaos run was tried. The repairs have had no second review.

## Weaker, and repaired

| Test | What it had lost | Repair, and what was run |
| --- | --- | --- |
| `TestATrickleDoesNotRewriteALargeRun` | Its gap went from 15 minutes to 2 hours, which avoids the new rule of usual gaps. With the old gap it fails: 17 runs are left, and 6 are allowed. | It tries both gaps, with the same limits. After the 15-minute gaps it waits three gaps in all, as the new rule asks. It passed. |
| `TestWhileMergesGoOnOnlyMuchGarbageGetsALinkBeforeItsTime` | The garbage had 40 s to go, where it had had 20 s. | It has 20 s again. It passed. |
| `TestEachReleasesClusterUpgradesWhole` | It counted only last stamps with the expected name, so a stray one passed. | It leaves out only a stamp's second objects. It passed for every release. |

## Still weaker

| Where | What could pass now | What would close it |
| --- | --- | --- |
| The checker's `longestQuiet`, promise 9 | Any cell that has paused twice may start its quiet merge up to 24 quiet times after its last ingest, within one and a half times its life. The checker does not work out the real gaps, so a planner that waits too long for an unsteady cell passes. The product changed too: the trickle above has 17 runs, not at most 6, one gap after its last write. | Bound the wait by the cell's recorded gaps. |
| The checker's `mayHaveBeenShortened`, promise 7 | Once any worker has declared slices, take a lost attempt of over twice the target file size whose job is not granted again. Only idle workers that take slices count against its delay, and a part may wait for its merge's other jobs. A job that is wrongly withheld from other workers passes. | Excuse it only if a shorter job follows, and the planner's conditions for shortening can have held. |
| The checker's `mayBeUnpacking`, promise 9 | Every part whose only input is a packed file has no bound on its start. That includes a rewrite or a purge, while the promise exempts only copying. | Leave out rewrites and purges, and try many seeds. |
| The checker's `mayRefusePacked` | After one request to end a table's packs, any packed result may be called invalid for the rest of the run, even once packs are on again. So may one whose sequence another ingest sent and never committed. | End the excuse when packs are surely on again. |
| The simulator's `protectInputs` | The inputs of a slice whose output is lost count as the only copy once a listing has shown that output. For other jobs that begins at the commit. This check misses a delete between the swap and the first listing. | Begin at the swap. |
| The simulator's check of paused deleting | It skips a pack whose files have all been collected, as any one replica has it. It does not check that they were collected before the pause. | Note when the pack was spent. |
| `chaos --packs` | Its restore drill exports no table, so a second restore that loses an export passes. Runs without packs still check that. No script in `.ci` names `--packs`. | Export the fourth table, which has no packs. |
| `TestSeeds`, and the planner's model test | About two thirds of the same seeds now have workers that take slices. So fewer seeds try merges that are only cut, as the last release's workers do them. | Add seeds. |
| `TestConsentTakesNoResultWhoseOrderIsAGuess` | It calls only the function that words the refusal. It would pass if a rebuild ignored that refusal. | Rebuild from records of before level 5. |

## Promises

- **Promise 9 is weaker for packs:** copying a file out of its pack has no bound. The longer wait for usual gaps is stated in `docs/merging.md`, and not in the promise.
- **Promise 11 is weaker for packs:** a pack goes only once all its files have gone. Since copying out has no bound, neither has the time for which a pack keeps dead files.
- Writers are now slowed when a cell is above its target of runs, 100 by default. Before, only a table's backlog did that. The checker has no new excuse for it.
- The promise about a cut-off cluster's credentials is stronger.

## Changed, and judged as strict

| Test | Why |
| --- | --- |
| `TestTablesTakeTurnsAndAHotOneGetsTheRest` | It now sets a high target of runs, since a deep cell gets more slots by default. `TestADeepCellGetsMostSlotsAndEveryTableGetsSome` covers the default, where the other table must get only 2 of 200 jobs. |
| `TestADeletedRowIsPurgedAlthoughItsKeyIsWrittenAgain` | Its gaps are longer. It demands the same state before the purge, and has the same deadline. |
| The checker's `mayLiftOver` | A part may pass a file only if every input that overlaps that file is newer, and the part drops no tombstone. |
| Settling, in the simulator and in chaos runs | Both wait while a leader reports a wait for gaps. Chaos runs keep their time limit. The simulator's stands still, so it leans on `longestQuiet`. |
| The simulator's store lease | A new leader and the end of a lost store are noted in time. The end of a lease now needs a cause, and a known bug's excuse is gone. |
| `isSole`, `wentBackPast`, and the chaos runs' wrong store | Each excuses less than before. |
| `TestARequestThatIsLostInSilenceDoesNotHoldUpTheLinks` | It demands a settled link, where any write had been enough. |
| `TestAClusterThatNeverSavedALinkDoesNotServeBesideItsSuccessor` | It was a known bug, and now asserts. Its store refuses only writes, where it had refused every request. |
| `TestAReplayWhoseRowsAreLostIsNotCalledADuplicate` | The check that one case lost is still in the other. |
| `testNoWriteInDoubtIsRepeated`, `testMultipart`, `testEveryOtherRequestFails` | An upload may keep its name after a lost part, but no part number is written twice. One fault was added, and one exemption removed. |
| The tests of the store's connections, of doors, of exported backups and of clones' marks | They keep their cases, and most add some. |

## Not read

The other new files, such as the simulator's slices and the tests of planted bugs. The tests of `internal/node`, `internal/server`, the clients, the formats, the worker and Python, and all but one of `tableops`. The catalog's text scripts.
