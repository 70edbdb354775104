# *Erased* was said while a late upload from before a restore had the row

**Found** by a model.

**How it showed.** A frozen writer's upload arrived after a restore had counted the earlier uploads. It stayed for good, and nothing named it.

**Cause.** The search listed only the present incarnation, and relied on that count for the others.

**Fix.** It lists the table's folder and the shard's packs in every incarnation. For an upload that no sweep will take, it names `tamp salvage --remove-uploads`.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "a writer that has yet to upload" and "a restore".

**Cost.** A listing for each incarnation.
