# Turning retention off forgets the length of windows

**Found by** a model that tested the unchanged programs.

**How it showed.** After `tamp table retain t off`, a range that began inside a week gave no rows and no refusal.

**Cause.** The table keeps a length only if the request gives one, and `off` gives none.

**Fix.** None yet. Keeping the length always would leave no way to take back a wrong one, so the command needs that too.

**Test.** `TestKnownBugTurningRetentionOffForgetsTheLengthOfWindows`.
