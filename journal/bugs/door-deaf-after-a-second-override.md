# A member without a replica lost a shard after a second override (open)

**Found by** a model that tested four real members with three replicas.

**How it showed.** The second override went on from a disk that knew nothing of the first. The fourth member, which ran throughout, was never ready again, and refused writes until it was restarted.

**Cause.** An override adds a random step to its disks' term, so the second's can be the lower. A door ignores any report below the highest term that it has heard.

**Not tried.** Following a lower term after a long silence. The members of an overridden history can still be running, and a door must not go back to them.

**Test.** `TestKnownBugADoorNeverFollowsALeaderOfALowerTerm`.
