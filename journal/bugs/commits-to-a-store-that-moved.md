# Files were committed to a store that had moved

**Found by** models, as testers of the Go client and of backups on real clusters. The race of blocks came from reading.

**How it showed.** After `tamp config set --store-endpoint`, the table listed a file that only the old store had, and `tamp scan` failed. There were four ways:
a writer with its own bucket that never called `Status`; a worker with its own `Store` that had had no job before the move; a write that
committed while the move was looking in the new store; and a block of tokens that arrived before the news of the move.

**Cause.** The client and the worker each guessed which store the program had opened, from the first `Status` and the first job. Neither
guess covers a program that starts after the move with the old address. The move's check and its change were two steps with nothing between.

**Fix.** One guard, `Lease.CheckStore`, serves ingests, flushes, slots and workers. It compares with the first store that the client heard of in any way.
A lease also says whether the store may ever have moved, and then a holder that does not follow `Location` has a node look for one upload (`FindObject`), once
for each client. A worker writes a probe for that before it reads any input, or it would blame newer inputs as missing. Python does the same for a `filesystem` that it was given.
A block names its store. A move raises a fence in every shard after its first look, looks again in the tables that changed, and is decided only if
that fence still stands. Shard 0's leader lowers a fence that was left behind. The lookup and the fence need level 2.

**Rejected.** Copying late files after the move: a crash leaves them behind. A condition on each shard's version: shard 0 decides alone.

**Cost.** One request to the store for each such client. Results with files are late for the moment of a move's last look, or for about 20 s if its node dies then.

**Tests.** `TestAWriterWithItsOwnStoreCommitsOnlyToTheClusters`, `TestAWorkerWithItsOwnStoreCommitsOnlyToTheClusters`, `TestNoWriteSlipsBetweenTheCheckOfAMoveAndTheMove`,
`TestAMoveHoldsOnlyWhileItsFenceStands`, `TestAFenceThatWasLeftBehindIsLowered`, `TestABlockOfAMovedStoreBeginsNoIngestInTheOldOne`, and Python's `test_a_filesystem_that_leads_to_another_store_commits_nothing`.
