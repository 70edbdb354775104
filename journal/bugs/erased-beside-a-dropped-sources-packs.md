# *Erased* was said while old versions of a dropped source's packs had the key

**Found** by a model.

**How it showed.** In a bucket with versioning, a restored table's deletion was called erased. Its dropped source had had packs, in another shard.

**Cause.** The search relied on that shard's records of packs, which end when a pack is deleted, and listed none of them.

**Fix.** It lists that shard's packs too, up to the source's last token. A shard remembers the highest such token among the tables that it has forgotten.

**Test.** `TestADroppedSourcesPackHoldsADeletion`.

**Cost.** Once the source is forgotten, the deletion also waits for the old packs of tables that were forgotten after it.
