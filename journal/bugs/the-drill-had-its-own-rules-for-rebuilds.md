# The drill had its own rules for rebuilds

**Found by** a model. It showed no rows at risk for the lost output of a deletion, which no recovery can rebuild by itself.

**Cause.** The forecast asked only whether the ancestors were there.

**Fix.** The plan, the drill and the rebuild's dry run now ask [one judge](../../internal/core/ancestry/judge.go). It also doubts a file with no digest, one that a user's transform wrote, and any file of a table whose columns have changed.

**Tests.** `TestARebuildRepeatsTwoDeletionsOfOneJobEachOnItsOwnInputs` has the dry run, and `TestRebuildsOfRandomLossesAgreeWithTheirDryRunAndKeepEachSurvivingRowOnce` compares it with each result.

**Cost.** The drill may count rows as at risk that a rebuild then brings back.
