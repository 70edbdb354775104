# A rebuild missed a replay from between two recoveries

**Found by** a model. A replay had taken a lost file's place, and a takeover then left that out. The rebuild called the file lost, though the replay's upload was in the store.

**Cause.** It looked for spares only in the lost file's folder and in the present one, and each recovery starts another.

**Fix.** It looks in the table's folder of every incarnation. The salvage still does not list such a replay, but the plan counts the file as lost.

**Tests.** `TestARebuildFindsAReplayInTheFolderOfAnotherIncarnation`.

**Cost.** A few listings for each shard and each past recovery, once in a rebuild that needs a spare.
