# A fresh export passed for imported though the table had dropped its rows

**Found** by a model, in a two-step move between real clusters. The new one's shorter retention dropped a window. Once the operator had lengthened it, as the refusal said, the import succeeded without those rows.

**Cause.** The ledger keeps a run's paths after it is dropped, and the check of a fresh export looked only for a surplus of rows.

**Fix.** A cell that lacks rows of its imported runs, and has no merged file to account for them, is refused too, unless both retentions drop it.

**Test.** `TestScripts/import-after-merge`.

**Cost.** Repeating an export's import is refused once an operator has dropped some of its cells, or one has merged to nothing.
