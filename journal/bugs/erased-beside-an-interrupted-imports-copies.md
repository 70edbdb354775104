# *Erased* was said while an interrupted import's copies had the row

**Found** by a model.

**How it showed.** An import was interrupted while it copied, and the rows were then appended instead. The copies stayed for good.

**Cause.** The search looked at copies only if the table had imported a run, and only at paths in the ledger.

**Fix.** It always lists the table's folder of copies, and names each that the table does not use.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "an interrupted import".

**Cost.** One listing for each search.
