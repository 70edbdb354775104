# A read waited 2 s at a node that had lost its leader

**Found** by a model, on real processes, while it compared two pages of the manual. The API promises `UNAVAILABLE` within 1 s.

**Cause.** The node looked at whether it reached a leader only when it took the read.

**Fix.** It also looks while the read waits.

**Test.** `TestAReadEndsWithinASecondOfItsLeadersLoss`.

**Cost.** A timer for each read.
