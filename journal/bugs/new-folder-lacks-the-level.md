# A new or old data folder lacked the cluster's level

**Found by** models: one added members after an upgrade, with real processes, and one read the journal.

**How it showed.** A member without a replica admitted a node of the old release, which the others refused, so the next removal never ended.
From reading: a member could also store entries of a new level before the level itself, and the old release would then open that folder and stop at them.

**Cause.** Only a replica raised its folder's level, and only after it had applied the entry.

**Fix.** Each greeting carries the caller's stored level, and the receiver stores it before it takes any message. `tamp node add` compares levels after shard 0 has answered. It costs one sync in a folder's life.

**Test.** `TestANewFolderTakesItsPeersLevel`.
