# *Erased* was said while a cancelled request had the key

**Found** by a model.

**How it showed.** A deletion of two users was cancelled, and one of them was then erased. Every later checkpoint had the name.

**Cause.** A purge forgot another description only if its words were the same.

**Fix.** From level 6 it forgets those of the table's earlier, cancelled, undone and lost deletions, and waits for earlier ones that are open.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "a cancelled request".

**Cost.** An operator can no longer read those conditions, even if they named other rows.
