# Status said nothing of a wrong clock

**Found** by a model, on real processes of which one had a wall clock 40 days ahead.

**Cause.** Each member's status carried its time, but only retention read it.

**Fix.** Status warns of a member whose clock is over a minute from the middle one of those that answer. Of two, it names both. A member of an earlier release gives no time.

**Cost.** None. The store's clock is not compared: that would take a request, and the Go client follows it anyway.

**Test.** `TestStatusWarnsOfAClockThatIsFarFromTheOthers`.
