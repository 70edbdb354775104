# A plain move of the store gave up every missing backup

**Found** by a model, testing real programs.

**How it showed.** After `config set --store-endpoint`, even to another name of the same server, a missing exported backup's files went in 4 s.

**Cause.** The shards saw a move and an acceptance as the same change of the settings.

**Fix.** A move first leaves a note in the new store, and a shard that finds it gives up nothing.

**Cost.** A move needs a store that takes a write. One that is made through a member of an earlier release leaves no note, and acts as before.

**Test.** `TestAMoveGivesUpNoMissingBackup`.
