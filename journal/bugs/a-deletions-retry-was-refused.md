# A deletion's retry was refused

**Found by** a model, by reading, after a record of requests had a refused deletion that existed.

**How it showed.** A retry was called a bad request once a column of its predicate had been dropped.

**Cause.** The door bound the predicate before anything looked for the request.

**Fix.** If binding fails, the door looks for the request's deletion, and answers with that.

**What is left.** The recorded case had every replica damaged. Its message was not kept, and it was not reproduced.
By reading, a shard that can no longer save answers with a conflict which says that the deletion "holds only in this cluster", and one that has lost its store refuses retries as it does all writes.

**Test.** `TestARetryGetsItsDeletionAfterTheColumnHasGone`.
