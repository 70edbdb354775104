# A move of the store brought back an export that had ended

**Found** by a model, testing real programs.

**How it showed.** An export was ended after the bucket was copied. After the move, a restore of a later backup refused writes to that table.

**Cause.** Records were only ever added to the new store.

**Fix.** After a move, a shard that has lost no history removes its records of tables that are not exported.

**Cost.** One listing for each shard in a move.

**Test.** `TestAMoveBringsBackNoExportThatHasEnded`.
