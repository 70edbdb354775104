# An overridden shard went back to the old store for a moment

**Found by** a model that tested six real members.

**How it showed.** The survivor had missed a move that was made while the old store was down, and that store came back. Puts that were acknowledged after the override were missing, and an export was forgotten and its files deleted.

**Cause.** The shard recalled its exports from the store in its own settings, which opened writes, before the other shards' newer settings reached it.

**Fix.** After an override, a shard first takes the newest settings of any that answers.

**The first fix had a gap.** A new leader could take its view before the override was logged, learn of that during its look at the store, and recall without catching up. The test failed so once, in CI under the race detector. A timeout was the first guess, but the log showed the recall within 0.1 s. A step whose look meets a new incarnation now starts again.

**Cost.** If another shard is down, writes open up to 2 s later. Waiting for it without end would make one lost group stop two.

**What remains.** See [a store that was left](a-store-that-was-left-undid-revocations.md), if no shard that knows of the move answers.

**Tests.** `TestAnOverriddenShardLearnsOfAMoveBeforeItRecallsItsExports`, `TestAShardCatchesUpThoughItsOverrideIsLoggedDuringALookAtTheStore`.
