# Two imports into one table shared one guard

**Found by** a model that tried to break [the check in `tamp import`](another-import-ended-an-interrupted-one.md) on real processes.

**How it showed.** Of two imports at once, the first to end let readers see part of the other. So did a repeat of an earlier manifest, when only a later one's sequences had come.

**Cause.** The table recorded that an import was unfinished, and not which.

**Fix**, from level 2. An import of several requests has a name, which the table keeps until its end. Another's requests get a conflict, unless they only repeat. `tamp import` takes the name from a hash of the table's runs and sequences.
A longer manifest has another name, so it takes the import over: only if it [has all of the first](an-overlapping-manifest-ended-an-import.md), and only at the version that it was compared with. Giving up is a takeover with no runs.

**Cost.** A program that sends `more` with no name, as an older `tamp import` does for over 2,000 files or for runs with a producer's sequence, is refused before anything is added. With no name, nothing tells its second request from another import's. Until the upgrade is finished, imports are still not told apart.

**A first mistake.** The command always sent the name, which a real member of the last release refused. It now sends it from level 2: `TestAnImportSendsAMemberOfLevel1NoFieldThatItLacks`.

**Tests.** `TestOneOfTwoImportsAtOnceDoesNotLiftTheOthersGuard`, `TestARepeatOfAnEarlierManifestEndsNoImportOfWhichOnlyTheSequencesCame`, `TestOnlyAnImportThatBeganAtLevel1GoesOnWithNoName` and `TestAnInterruptedImportCanBeUndoneOrFinishedByALongerManifest`.
