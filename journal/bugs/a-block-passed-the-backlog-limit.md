# A writer with a block of tokens passed a table's backlog limit

**Found by** a model, while it listed the promises and the known bugs.

**How it showed.** A table was over `max_backlog_runs` through other writers, and a client that had written it before began one more ingest with no call.

**Cause.** Only the verdict of its own commit told such a client that a table holds writers back.

**Fix.** When an entry takes a table over its limit, the leader changes the shard's epoch, so writers ask again. For a minute after it was last over, that table's
leases say not to remember it. So a table that hovers at its limit costs the other tables' writers one call each, and not one for each crossing.

**Cost.** That call, and one for each ingest into such a table. An ingest that begins while the news is on its way is not held back, like one that began just before.

**Test.** `TestAWriterWithABlockIsHeldBackByABacklogThatOthersMade`.
