# Short leases slowed a Go client's clock

**Found by** a model that read the change which made [the shortest leases safe](renewals-behind-a-silent-session.md), and shown in a test with a fake clock. It was in no release.

**How it showed.** While leases under 200 ms came and went, the lifeline counted 1 s in 5 s, and the router was updated as seldom. A longer lease of that client could then run out behind a silent node.

**Cause.** A short lease cuts the wait for the next tick short, and the whole wait then counted as 10 ms.

**Fix.** The time already waited counts too, up to one tick, so a pause of the process still counts for little.

**Cost.** None.

**Test.** `TestShortLeasesDoNotSlowTheLifelinesClock`.
