# A read crashed a shard's only holder

**Found by** a model, killing real processes as a move ended.

**How it showed.** With one replica, a member that restarted just as it had become a shard's only holder died of `invalid argument to IntN` at the first read.

**Cause.** Its replica was still arriving, so the read was relayed, and the relay picked at random from an empty list of other holders.

**Fix.** The relay answers `UNAVAILABLE` when there is nobody else to ask. It costs nothing.

**Test.** `TestAReadOfAShardWhoseOnlyHolderHasNotStartedIsUnavailable`.
