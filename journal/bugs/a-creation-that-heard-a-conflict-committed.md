# An Iceberg creation that heard a conflict committed

**Found by** a model that tested the unchanged programs.

**How it showed.** Two engines committed a staged table at once, and one request was sent twice. One copy heard 409, "this request changed nothing", and the other committed.

**Cause.** A request answered 409 once a rival had dropped its closed table. Its other copy could still drop the rival's in turn.

**Fix.** Such a request waits until the name has an open table, and answers by who made that. If the name is free it tries again. If no outcome comes in time, it says that the outcome is unknown.

**Cost.** The loser of a race hears its answer only when the winner has finished.

**Test.** `TestACreationWhoseClosedTableWasDroppedHearsNoConflictWhileACopyCanCommit` forces the order, and a race is `TestACreationThatHeardAConflictNeverCommits`.
