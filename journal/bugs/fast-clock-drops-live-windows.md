# Retention believed a clock that ran fast

**Found** by a model, reading the manual, and then shown in a test on virtual time.

**How it showed.** A leader's clock that ran fast, or made many small jumps, stayed close to the last cutoff, and so dropped windows that were still live.

**Fix.** Every 30 s a node that moves cutoffs asks the other members for their time, and the store if there are fewer than three members. No cutoff passes the time that most of those clocks have reached.
While they are silent it counts on from their last answer, by the monotonic clock. Once its own clock is far ahead, the retention is reported as stalled.

**No fix is possible** for a lone member with no store, or with a store on its own machine. It has one wall clock, and no other to compare it with. [The manual](../../docs/data.md#wrong-clocks) says so.

**Cost.** A status request to each member in 30 s. Retention starts only once the clocks have answered.

**Test.** `TestAFastClockDropsNoLiveWindow`.
