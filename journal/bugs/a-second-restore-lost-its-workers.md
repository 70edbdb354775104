# Clients that followed one restore never followed a second

**Found by** a model, as a tester of the operator's tools on real clusters.

**How it showed.** A backup was restored, and then another of the same cluster in its place. A worker that had followed the first took no job, and said nothing.

**Cause.** A client followed only a cluster that was restored from its own, and the second was a sibling.

**Fix.** The Go and Python clients remember the clusters that they have been in, and those that these were restored from. They follow a cluster
that comes from any of them, as before only once their own no longer answers.

**Cost.** A client of a restored cluster asks the nodes who they are after each refusal by another cluster.

**Tests.** `TestAClientFollowsARestoreThatIsDoneAgain`, and Python's `test_a_client_follows_a_restore_that_is_done_again`.
