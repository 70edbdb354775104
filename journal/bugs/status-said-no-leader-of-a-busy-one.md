# A table's status said that a busy shard had no leader

**Found by** a model that ran a large purge under faults, on real processes.

**How it showed.** `tamp status TABLE` said that the shard had no leader, just after `tamp status` had shown one.

**Cause.** A node leaves out the diagnosis of a shard that takes over 500 ms to give it, and any missing diagnosis was reported as a missing leader.

**Fix.** If the shard has a leader, the finding names it and says that it did not answer in time.

**Test.** `TestALeaderThatGivesNoDiagnosisIsNotSaidToBeMissing`.
