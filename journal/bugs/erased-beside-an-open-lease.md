# *Erased* was said while a slow writer's upload had the row

**Found** by a model.

**How it showed.** A replacement had read the row and uploaded it again. It could only get a conflict, and was still open.

**Cause.** The search passed over open tokens.

**Fix.** Any lease of the table from before the purge holds the deletion, and so does any object under such a token.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "a dead writer's upload" and "a writer that has yet to upload".

**Cost.** Erasure waits for the table's oldest lease.
