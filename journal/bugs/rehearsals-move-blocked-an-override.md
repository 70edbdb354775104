# A rehearsal's move of the store blocked the real cluster's override

**Found** by a model, testing real programs.

**How it showed.** A copy was moved to its own copy of the bucket. Much later the real cluster's override was refused as older than a move.

**Cause.** The copy left its note `left-` in the store, under the id that the two share.

**Fix.** A cluster that waits as a copy leaves no such note. An override of its disks waits for an operator anyway.

**Test.** `TestACopyLeavesNoExportAndNoNoteOfItsMoveInItsOriginalsStore`.

**What remains.** A rehearsed override that moves still leaves the note: `TestAClusterThatGoesOnRemovesARehearsalsNoteOfAMove` is the expected failure. Having shard 0 remove, after a stamp, each note of a move that it never decided passed that test.
It was taken out again, since its one more listing shifted the simulator's runs, and one of `TestJobsStartWithinASecondBesideOneStarvedMember` then showed a late start that has nothing to do with it and is not fixed: a follower won its pre-vote just as the starved leader appended, could not win, and deposed it.
