# A writer could rebuild with a loss, and nothing logged it

**Found by** a model that ran the real programs. A writer's credential could run `table rebuild --accept-data-loss`, which gives up rows and can undo an admin's deletion. No node logged it, although the docs promise a record of each way to remove rows in bulk. No release had this.

**Cause.** A rebuild is a field of an ordinary commit, and both the roles and the log went by the kind of call.

**Fix.** [The rule of a commit](../../internal/server/access/roles.go) admits only admins if its rebuild is inexact. A plain call now passes the same check as one in a batch or a session. The commit is logged as a replacement of cells is.

**The other option** was only to log it, since a writer may already replace cells with fewer rows. But a rebuild with a loss is a repair like `remove-file`, may call that, and must read the table's deletions. Both of those need an admin.

**Test.** `TestARebuildThatLosesRowsNeedsAnAdminAndIsLoggedWhicheverCallCarriesIt`.
