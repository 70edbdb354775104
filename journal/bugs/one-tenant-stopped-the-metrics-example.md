# One tenant stopped the metrics example

**Found by** a model, in two ways. A tenant whose waiting samples spanned over 10,000 hours never got another sample, and the safe point never moved. And a new tenant whose shard had no majority stopped every other tenant.

**Cause.** An append had a file for each hour, and a commit of over 10,000 files is refused before any expired run is set aside. The making of tables and the appends shared one deadline, which the first used up.

**Fix.** An append ends at the offset where it reaches 2,000 hours, and the rest waits for the next flush. The making of tables has a deadline of its own, of 5 s.

**Test.** `TestABackfillOfMoreHoursThanOneCommitHoldsGetsThrough` and `TestANewTenantWhoseShardIsDownStopsNoOther`.

**Cost.** While a new tenant's shard is down, each flush begins 5 s late.
