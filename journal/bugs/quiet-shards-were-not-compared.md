# The replicas of a quiet shard were compared after minutes, or never

**Found by** a model that tested real processes. It made one replica of a quiet table differ, and status stayed clean for the minute that it watched. With no fault at all, the shard's status had no checkpoint.

**Cause.** The audit compares checkpoints, which are taken each 5 s of shard time. That stands still when nothing waits for it, so a shard's last changes were in no checkpoint. A replica that loaded a snapshot had none either.

**Fix.** After any command but a stamp or a backup's step, the leader keeps the clock going until the next checkpoint. If a replica that is level with the leader has no checkpoint, or the leader has none, the audit logs an empty result, which brings one. Entries are applied as before, at both levels.

**Not chosen.** A clock that never rests, which would have an idle cluster sync for ever. A digest taken outside the log, where a mistake would name a sound replica.

**Failed attempt.** At first a shard with one replica kept its clock going too. A test that needs an idle shard on a lone node failed, and such a shard has nothing to be compared with.

**Cost.** Up to about 25 empty entries after a shard's last change.

**Test.** `TestAShardTakesACheckpointOfItsLastChangeAndThenRests`, `TestAReplicaWithNothingToCompareGetsACheckpoint`.
