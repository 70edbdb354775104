# A move in a copy's first second released it

**Found** by a model, reading the [fix for moves of a copy](move-released-a-copy.md), and shown in a test of real servers.

**Cause.** The check for another address of the same store ran only once a shard had logged that it is a copy, which takes half a second or more.

**Fix.** It also runs while a member says that its folder is a copy, and a shard is in a cold start's minute with no acceptance since.

**Cost.** For some seconds after a cold start with one member's folder copied, a move away from a store that is down is refused.

**Test.** `TestACopyThatHasJustStartedIsNotReleasedByAMove`.
