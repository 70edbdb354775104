# A follower's files were deleted before `SafeUntil`

**Found by** a model, as a tester of the Go client on a real cluster.

**How it showed.** An operator lowered `--delete-delay` from 10 minutes to 2 s, and a listed file was gone 9 min 56 s before the time that the follower had been given.

**Cause.** A new delay applied at once to all garbage. Reads are not logged, so no leader knew what a replica had promised.

**Fix**, from level 2. Before a shard first tells a follower the delay, it logs that it does so. If the delay then changes, the old one goes on for as long again.

**Rejected.** Making every lowering wait, which would keep an operator from freeing space where nobody follows. Logging each promise's end: a replica does not know an idle shard's time.

**Cost.** One log entry for each shard and delay. In a shard that has had a follower, a lower delay frees nothing until the old one has passed.

**Tests.** `TestALowerDeleteDelayFreesNoFileThatAFollowerWasPromised`, and the end of the catalog's `delay.txt`.
