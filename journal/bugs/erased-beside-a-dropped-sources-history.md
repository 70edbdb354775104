# *Erased* was said while a dropped source's history had the key

**Found** by a model.

**How it showed.** A key was erased from a restored table, and its source was dropped later. The source's shard was never purged.

**Cause.** A purge was once and for all. The search also never listed a dropped table's folders.

**Fix.** A purge notes the sources that still exist, and is repeated when one is dropped. The deletion is *done* meanwhile. The search lists the folders of dropped sources and namesakes.

**Test.** `TestASourceThatIsDroppedAfterAnErasureIsPurgedToo`, and `TestErasedComesAndIsTrueWhereverTheValueWasLeft` with "a namesake that an import was copying for".

**Cost.** While such a source exists, the leader asks its shard about it, with an entry in that shard's log, at intervals that grow to ten minutes. A purge from before level 6 has noted no sources.
