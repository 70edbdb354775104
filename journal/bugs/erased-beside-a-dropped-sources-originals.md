# *Erased* was said while the originals of a dropped source's import had the row

**Found** by a model.

**How it showed.** A table imported copies, was dropped, and was restored from a backup. A row was then deleted and called erased, while the original still had it.

**Cause.** The search knew only the restored table's own imports. The source's folder and ledger may be in another shard, and its record is soon forgotten.

**Fix.** From level 6 a shard keeps the hidden folder of each table that it forgets. The search lists that folder, and asks the source's shard about the hashes of its objects.

**Test.** `TestTheOriginalsOfADroppedSourcesImportHoldADeletion`.

**Cost.** A few dozen bytes for good for each dropped table that had imports, and a log entry for each 1,000 objects of such a search. All of the source's originals hold the deletion, since nothing says which had the rows. A source that was forgotten below level 6 has left no folder.
