# A trimmed chain stopped a rebuild

**Found by** a model, on real processes.

**How it showed.** After a long outage of the store, every replica's snapshot was damaged. The store was back and the annexes were whole, but the shard said "the store lists an object that it cannot give". The advised restore would have lost 26,000 files.

**Cause.** A rebuild walks back up to 32 links before it turns to its trail. It took a parent that had been trimmed for a failure.

**Fix.** The walk ends at a link that is absent or damaged, and the trail is tried from those that it has passed. That costs nothing.

**Test.** `TestAShardIsRebuiltByItsTrailThoughItsChainWasTrimmed`.
