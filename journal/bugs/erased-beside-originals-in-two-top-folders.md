# *Erased* was said while the originals of two imports had the row

**Found** by a model.

**How it showed.** A table imported copies from `2025/` and `2026/`. A deletion was called erased though both originals were there.

**Cause.** The common folder was empty, which the search took for an import from before level 5, and so listed nothing.

**Fix.** An empty folder means the whole bucket, apart from the cluster's own folders: [the search was turned around](../searching-for-erased-rows.md).

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "imports from two top folders".

**Cost.** Such a table's search lists the whole bucket, and waits if the coordinators may not list it.
