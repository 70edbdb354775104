# A move of many shards outlasted its fence

**Found** by a model, in a test of real processes.

**How it showed.** With many shards or a slow old store, every move was refused, since files might have been committed after the check.

**Cause.** The [look for relatives' exports](move-left-a-relatives-exported-table.md) listed the old store once or more for each shard in turn. The last look did so again, and the fence is lowered after about 20 s.

**Fix.** It lists each other cluster's exports once. It asks further only about the shards that have a record which it has not seen, 16 at a time.

**Test.** `TestAMoveOfManyShardsFromASlowStoreEndsWithinItsFence`.
