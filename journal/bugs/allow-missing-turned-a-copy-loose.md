# `--allow-missing` turned a copy loose in its original's store

**Found by** a model that tested real processes.

**How it showed.** A rehearsal on copied folders gave `--allow-missing` with another name for its store, or with only `--store-region`. Its warning ended, and it deleted the original's live files.

**Cause.** That flag skipped every check of a move, and with them the one that a copy really leaves the store that it shares.

**Fix.** A request that names an endpoint is never an acceptance. If the cluster may be a copy, it puts a note in the new store, and the old one must answer that it lacks it. An overridden cluster is refused only if the old store has the note, since it must be able to leave one that is down.

**Failed attempt.** The first note was that of a checked move, which would have kept the backups that `--allow-missing` gives up. It has another name now.

**A bug of the fix.** For 5 s after an acceptance was stamped, the folder still counted as a copy, so another name for the store was refused with the advice to accept it. The test met that only under the race detector, where its next command comes later, and it failed CI. An acceptance since the cold start now counts: `TestACopyThatHasJustStampedTheStoreThatItAcceptedMayRenameIt`.

**Cost.** A copy whose store is down needs `--accept-store` by itself before it moves. One test had a proxy of the store stand for another, which is this bug, so it now has a second store.

**Test.** `TestACopyIsNotAllowedIntoTheStoreThatItShares`, `TestACopyDoesNotFollowItsOriginalFromAStoreThatWasEmptied`, `TestARehearsedOverrideDoesNotReturnToItsOriginalsStore`.
