# Recoveries ignored an unfinished move or restore

**Found by** a model: the first three on the real programs, and the others in the simulator at dc786b82.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A restore in the new store went on from the copied chain, and lost commits and a revocation. Seed 20069403 is this too. | Nothing there said that a move had begun. | A move announces itself, and the restore is refused. | `TestARestoreInTheNewStoreKnowsOfAMoveThatNeverEnded` |
| `--moved-to` did the same for the shards that had yet to write their seals. | Only a shard's own seal led to the old store. | Any shard's seal does, or the announcement. | `TestFollowingOneShardsSealLosesNothingOfThoseThatHaveNone` |
| `latest` after an interrupted restore of a backup mixed the two states. | Nothing compared the heads. | Each state counts its rewinds, and a difference is refused. | `TestARestoreThatWasLeftHalfDoneIsFinishedUndoneOrAccepted` |
| Seed 20057096: both stores took commits. | A takeover had ended a move without a seal. A rival's link was then copied from the old store. The second try adopted it, and forgot both that store and the note that it was owed. | A shard that has yet to arrive still counts as leaving. | `TestATakeoverThatEndsAMoveAdoptsNoCopyOfAHistoryThatGoesOnInTheOldStore` |
| Seed 731000058: a backup had its parts in two stores. | `takeover --moved-to` left a shard with no leader in the old one. | It is refused. | `TestNoTakeoverLeavesAShardBehindInAnotherStore` |

**Cost.** A move writes one more object. [The design](../one-decision-for-a-recovery.md) has the options.
