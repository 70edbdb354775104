# The only member that could lead waited a second

**Found by** a model that tested the unchanged programs.

**How it showed.** One follower was behind, and both were silent for half a second. Commits went on 0.84 s after the first returned.

**Cause.** A leader that resigns waits a second, so that a follower goes first. The only follower that answered could not win.

**Fix.** The wait ends when a follower with a shorter log asks for a pre-vote. The stall is now 0.18 s. A short wait in every case would let a leader with a bad link win again and again.

**Test.** `TestALeaderThatHasResignedDoesNotWaitForAFollowerThatIsBehind`.

**Cost.** None.
