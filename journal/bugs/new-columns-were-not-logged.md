# A writer's new columns were not logged

**Found by** a model. A writer added a column and widened another, neither of which can be undone, and no node's log named its credential.

**Cause.** Since level 5 the commit carries the columns, and the log went by the call's name.

**Fix.** [One function](../../internal/server/access/audit.go) says from a commit's contents whether it changes its table, for plain calls, batches and sessions.

**Test.** `TestACommitThatAddsAColumnIsLogged`.
