# A fold summed finite doubles to infinity

**Found** by a model, in a test of the real programs.

**Cause.** `roomOf` took doubles for a type that cannot overflow.

**Fix.** Rows stay apart once their finite magnitudes would add up to infinity.

**Cost.** A fold reads each summed column of doubles once more.

**Test.** `TestDoublesWhoseSumWouldBeInfiniteStayApart`.
