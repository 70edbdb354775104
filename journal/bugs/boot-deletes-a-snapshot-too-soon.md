# A boot deleted a snapshot on the word of a record that might not be synced

**Found by** a model that read the code. Another showed the order of the steps in a test of one node.

**How it could show.** A process is killed between writing and syncing the record that names a new snapshot. The next one reads that record from memory, and deletes the old snapshot. A power cut then leaves a log that names a file which is gone.

**Cause.** The log was synced only before its first write, and the shards tidy their snapshots earlier.

**Fix.** A boot syncs what it has read before any shard starts. That costs three syncs at each start.

**Test.** `TestABootSyncsItsLogBeforeItDeletesASnapshot`.
