# A member without a replica lost a shard after a second override (partly open)

**Found by** a model that tested four real members with three replicas. 5179be2 does the same.

**How it showed.** The second override went on from a disk that knew nothing of the first. The fourth member, which ran throughout, was never ready again, and refused writes until it was restarted.

**Cause.** An override adds a random step to its disks' term, so the second's could be the lower. A door ignores any report below the highest term that it has heard.

**Fix.** An override first asks every member which terms its door has heard, and takes its random step from the highest of those and the disks'. Doors are unchanged, so a term still never falls at one.

**Cost.** A new field in `NodeDescription`. An override waits up to 2 s for a member that is silent.

**Test.** `TestADoorFollowsAnOverrideFromDisksThatMissedAnEarlierOne`.

**Still open.** If every member that heard the first override is paused, cut off or on an earlier release during the second, the term can still fall, and those members need a restart. So it can if an earlier release runs the override.
Pausing the fourth member showed it on real processes. `TestKnownBugADoorNeverFollowsALeaderOfALowerTerm`.

**Weighed and not tried.**

- Following a lower term after a long silence. A door cannot tell which of two overrides came later, and the members of the earlier can still be running.
- Raising a leader's term to a door's. That would raise an abandoned history's too.
- Taking the step from the wall clock. Terms would pass 2^53, where the metric no longer shows an election.
