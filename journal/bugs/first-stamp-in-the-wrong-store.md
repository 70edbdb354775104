# A table made while the store was wrong stopped all backups

**Found** by a model, starting the store on an empty folder beside real processes.

**How it showed.** After the mend every backup failed, and status called the right store empty.

**Cause.** A shard with no table wrote no stamp, so its first table tied it to whichever store answered.

**Fix.** Every shard stamps from the start. A shard that is already tied to the wrong store needs `tamp config set --accept-store`.

**Cost.** A few requests in 30 s for each empty shard.

**Test.** `TestAShardWithNoTableKnowsItsStore`.
