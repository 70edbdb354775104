# A member without shard 0 confirmed records in the wrong store

**Found** by a model, in a test of the real programs with more members than replicas.

**How it showed.** Status said that the store was an older copy. A revocation and an export succeeded all the same, and a restore from the right store forgot both.

**Cause.** The call asked only its own node's replica of shard 0, and took none for no trouble.

**Fix.** It asks another member's replica, and fails if none answers.

**Cost.** One more request between members. An export fails while no replica of shard 0 can be reached.

**Test.** `TestNoMemberAcknowledgesARevocationInTheWrongStore`.
