# A member saved its shards in another store

**Found by** a model that tested the unchanged programs.

**How it showed.** One member's address for the store led to a copy of the bucket. Status gave no warning, and a restore lacked every later commit of that member's shards. With an empty server in place of the copy, a leader stopped every shard for good, and a follower kept its clients waiting.

**Cause.** Only a shard's leader looked at that shard's folder, and it found its own links there. A leader that missed its links told all shards of a rollback, without asking whether the others missed them too.

**Fix.** Members [compare their stores](../which-store-is-the-clusters.md).

**Test.** `TestAMemberThatSavesInACopyOfTheBucketFindsItselfOut`, `TestOneMembersEmptyStoreStopsNoShard` and `TestAMemberWithAnotherStoreGivesUpItsShardsAndClientsAtOnce`.

**Cost.** Up to four listings every 5 s for each busy member, and two every 10 minutes for an idle one. News of a real rollback waits for another member's listing, and at most a quarter of a second more.
