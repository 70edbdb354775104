# Damage to an idle table was never compared

**Found by** a model that flipped one bit in the heap of a real member. 5179be2 does the same.

**How it showed.** A member listed version 1025 where the others listed 1. A minute later all digests were still equal.

**Cause.** A table was hashed again only when a command touched it.

**Fix.** From level 2, each checkpoint also hashes 256 tables again, in turn. A sound table's hash stays the same, so replicas need not agree on the turn.

**What remains.** A shard with no commands takes no checkpoints, and a larger one takes 5 s for each 256 tables.

**Test.** `TestDamageToATableThatIsIdleShowsAtACheckpoint`.
