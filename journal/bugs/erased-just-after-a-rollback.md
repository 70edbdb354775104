# *Erased* was said for up to a minute after a rollback of the store

**Found** by a model.

**How it showed.** The store had the rows again, and the deletion stayed erased until its idle leader next looked at the chain.

**Cause.** The answer came from the catalog alone.

**Fix.** Before it lists a deletion as erased, the node asks the store for the shard's last settled link. If the store says that it has none, the deletion is *done*. A store that does not answer changes nothing, since an outage brings no rows back.

**Test.** `TestRowsAreNotCalledErasedJustAfterARollback`.

**Cost.** One request to the store for each listing of deletions that has an erased one, and up to a second while the store is down.
