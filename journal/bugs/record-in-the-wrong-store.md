# An export or a revocation was recorded in the wrong store, or not at all

**Found** by a model, on real processes.

**How it showed.** With the store on an empty folder, both commands succeeded, and a later restore forgot them. So did a restore in the minute after an upgrade from the first release.

**Cause.** The call wrote to whatever answered, and a shard compared its records with the store only when a series of stamps began, which a cold start put off.

**Fix.** The call fails if the store has no stamp of the cluster, or shard 0 knows it to be wrong. Each shard also writes missing records every 30 s, in a cold start's minute too.

**Cost.** One listing for each such call, and up to three in 30 s for each shard.

**Tests.** `TestARevocationIsNotAcknowledgedInAnEmptyStore`, `TestARecordThatTheStoreLosesIsWrittenAgain`, `TestTheRecordsAreWrittenInTheMinuteAfterAColdStart`.
