# A recovery by a move paused nothing

**Found by** a model. After `tamp recover --moved-to` had given a file up, replaced files were deleted within seconds, and there was no backup, though the manual promises both for every recovery.

**Cause.** To the shards a move is only a change of the store. They pause and keep a backup when they lose history, which a move does not.

**Fix.** The command pauses each table's deleting as soon as the cluster serves, and makes a backup.

**Tests.** "The store is gone, and its copy lags" in `TestRecoverAloneMendsEachAccident`.

**Cost.** Garbage that is due may go in the moment before the pause, if its outputs are sound in the new store. If the command is killed just then, a repeat does not pause. The backup expires as any other does.
