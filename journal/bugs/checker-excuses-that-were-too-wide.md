# Six of the checker's and the simulator's excuses were too wide

**Found** by a model that read other people's changes to the fault tests. None had hidden a bug in Tamp.

**How it showed.** Written histories that break a promise passed:

- *Sequence used* was taken wherever *duplicate* was: for a job, for a recent replay, and for other rows under a recent sequence, which are invalid.
- After a duplicate, *late* was allowed for that very result, and for a renewal.
- A failure that a worker reported long after its lease had ended excused a late reassignment.
- A failover that put off a cell's quiet time was allowed for twice.

By reading, the simulator also checked no purge in a table that was large only in all its cells together, and accepted the store for a shard that wrongly spoke of an override.

**Cause.** Each excuse came with a change to Tamp, and covered more than that change.

**Fix.** Each covers only what the documents allow. A history of a cluster that the lab did not start may have commits from level 1, so an ingest there may still hear *sequence used* for any repeat.

**Cost.** None.

**Test.** Six rows of `TestAnExcuseCoversOnlyWhatItExplains` fail without the change. The simulator's two have no test of their own.
