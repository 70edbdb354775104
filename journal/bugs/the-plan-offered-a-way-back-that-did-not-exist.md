# The plan offered a way back that did not exist

**Found by** a model. For a store of the third release, it said that another restore could undo this one.

**Cause.** It said so for any restore of a backup. That release saved no later state.

**Fix.** If the store has no history beyond its backups, the plan says that later commits are lost for good.

**Tests.** `TestThePlanPromisesAWayBackOnlyIfTheStoreHasALaterState`.

**Cost.** None.
