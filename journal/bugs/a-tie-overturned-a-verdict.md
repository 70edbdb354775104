# An outvoted replica served again once a sound member stopped

**Found by** a model that flipped one bit in the heap of a real member. 5179be2 does the same.

**How it showed.** `ok-to-stop` let a sound member stop. Within 10 s status named both of the others, and the wrong one listed a table without an acknowledged commit.

**Cause.** The audit replaced its verdict with the tie of the two that were left, and a tie silences nobody. `ok-to-stop` counted a named member as sound.

**Fix.** In a tie, members that are already named have no vote. `ok-to-stop` does not count on them.

**Tests.** `TestTheReplicaThatDiffersIsNamedUntilItAgreesAgain`, `TestOnlyTheMemberWhoseReplicaDiffersMayStop`.
