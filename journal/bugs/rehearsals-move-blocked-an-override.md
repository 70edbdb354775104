# A rehearsal's move of the store blocked the real cluster's override

**Found** by a model, testing real programs.

**How it showed.** A copy was moved to its own copy of the bucket. Much later the real cluster's override was refused as older than a move.

**Cause.** The copy left its note `left-` in the store, under the id that the two share.

**Fix.** A cluster that waits as a copy leaves no such note. An override of its disks waits for an operator anyway. Shard 0 also removes, after a stamp, any note of a move that it never decided, as from a rehearsed override.

**Cost.** One listing more in 30 s.

**Tests.** `TestACopyLeavesNoExportAndNoNoteOfItsMoveInItsOriginalsStore`, `TestAClusterThatGoesOnRemovesARehearsalsNoteOfAMove`.
