# Many deep tables starved the cold ones

**Found by** a model that tested the unchanged programs at their limits.

**How it showed.** Beside 500 deep tables, other tables' jobs got no slot for 10 s.

**Cause.** Each deep table had up to 64 times its weight, however many there were. So a table that had just had a job waited for 32,000 others.

**Fix.** A shard's deep tables together weigh at most 64, plus 7 for each other table that waits. Past that they all lose the same number of doublings, so the deepest still go first, and each keeps at least one.
Beside 20 deep tables in one shard, which is what 500 come to among 24, a cold table had 1 of 800 jobs before. It now has over 10, and would have 38 if no table had priority.

A fixed limit for the deep tables would have been simpler. But a backfill of thousands of shallow cells would then take most slots, and its jobs retire nine runs where a deep cell's retire 99.

**Cost.** Each shard counts only its own tables. So a deep table that shares its shard with other deep ones gets less than one that is alone in its shard.

**Test.** `TestManyDeepTablesLeaveAColdOneItsSlots`.
