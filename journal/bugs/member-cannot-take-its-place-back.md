# A member that ran with --advertise could not take its place back

**Found by** a model, following the runbook with real processes.

**How it showed.** After a replacement by mistake, it was refused at every start, and told to do what it had done.

**Cause.** Its address equalled its own last move, so it announced no new one, and its replacement's stayed the latest.

**Fix.** A member that starts with `--advertise` asks its peers once. If they know a later move of it, and nothing runs there, it makes a later one still. A lone replica never does, since a later move of it took the disk along.

**Rejected.** A new move at every start: an old machine that had come back would then take over whenever its replacement restarted.

**Cost.** An old machine with `--advertise` that starts while its replacement is down takes the place. It recovers from the others first, so no data is at risk.

**Test.** `TestAMemberThatHadAlreadyMovedTakesItsPlaceBack`.
