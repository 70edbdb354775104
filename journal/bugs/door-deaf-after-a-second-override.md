# A member without a replica lost a shard after a second override

**Found by** a model that tested four real members with three replicas. 5179be2 does the same.

**How it showed.** The second override went on from a disk that knew nothing of the first. The fourth member, which ran throughout, was never ready again, and refused writes until it was restarted.

**Cause.** An override adds a random step to its disks' term, so the second's could be the lower. A door ignores any report below the highest term that it has heard.

**Fix.** An override first asks every member which terms its door has heard, and takes its random step from the highest of those and the disks'.

**Cost.** A new field in `NodeDescription`. An override waits up to 2 s for a member that is silent.

**Test.** `TestADoorFollowsAnOverrideFromDisksThatMissedAnEarlierOne`.

**Later.** The term could still fall if those members were out of reach during the second override. A door now follows another override's lower term once that has been the only one heard for 15 s.
It cannot tell which override came later. But a restart has always had the same effect, and by then a leader that was left behind has lost its majority or its store. `TestADoorFollowsALowerTermOnlyOfAnOverrideThatHasLongBeenAlone`.

**Weighed and not tried.**

- Raising a leader's term to a door's. That would raise an abandoned history's too.
- Taking the step from the wall clock. Terms would pass 2^53, where the metric no longer shows an election.
