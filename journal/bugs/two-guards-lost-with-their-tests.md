# Two guards of the old store were lost with their tests

**Found by** a model that had ported none of the third release's tests of disasters, and read them beside today's. Four had no heir. Two of those passed when they were written again, and these two failed.

**A rehearsal's note stopped an idle shard.** An image moved with `--old-store-gone`, and left its notes in the running original's store. A note says nothing once a later link follows it, but an idle shard writes none.
So that shard stopped at its next claim, perhaps weeks later, and a restore was refused. Shard 0 now lists the notes once a minute, and asks their shards for a link. If each shard looked for itself, an idle cluster would make too many requests.

**A real migration left no note.** `tamp takeover --moved-to` leaves the old store untouched, since it may be a rehearsal. Nothing could say that it was not, so a later restore from the old store went ahead. Adding `--old-store-gone` now leaves the note, as `--accept-store` once did.

**Tests.** `TestARehearsalsNoteDoesNotStopAnIdleShardOfAClusterThatGoesOn`, `TestAStoreThatACopyHasLeftForGoodGetsItsNote`.

The simulator then found a third gap. A rehearsal could not move back from its own bucket, but `tamp takeover --moved-to` took it there, without the original's tables and backups that it had dropped.
Both now make one check: `TestATakeoverDoesNotBringARehearsalBackFromItsOwnBucket`.
