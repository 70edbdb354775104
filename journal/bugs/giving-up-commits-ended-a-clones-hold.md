# Giving up commits ended a clone's hold

**Found by** a model, on the real programs. After `--give-up-commits`, the parent deleted a running clone's file, in a shard that had lost nothing.

**Cause.** The promise was among the commits of shard 0 that were given up, and the other shards end any tag that the register lacks.

**Fix.** The register takes back the backups that other shards know of, and marks all as exported. One more stands for those that left no trace. A shard that has lost a tag holds its files again.

At first a move with `--old-store-gone` then looked for those backups' states, which no store has.

**Cost.** The operator must delete those backups. A file that only the lost commits had is an earlier epoch's upload, which `salvage --remove-uploads` would still take.

**Test.** `TestGivingUpCommitsEndsNoClonesHoldOnItsFiles`.
