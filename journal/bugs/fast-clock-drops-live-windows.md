# Retention believed a clock that ran fast

**Found** by a model, reading the manual, and then shown in a test on virtual time.

**How it showed.** A leader's clock that ran fast, or made many small jumps, stayed close to the last cutoff, and so dropped windows that were still live.

**Fix.** Every 30 s a node that moves cutoffs asks the other members for their time, and the store if there are fewer than three members. No cutoff passes the time that most of those clocks have reached.
While they are silent it counts on from their last answer, by the monotonic clock. Once its own clock is far ahead, the retention is reported as stalled.

**What is left.** A lone member with no store has no other clock, and nor has one whose store is on its own machine.

**Cost.** A status request to each member in 30 s. Retention starts only once the clocks have answered.

**Test.** `TestAFastClockDropsNoLiveWindow`.
