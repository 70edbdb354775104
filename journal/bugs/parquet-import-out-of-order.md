# An import took Parquet files that were out of order

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A key was not found, and an overwritten row was returned beside its winner.

**Cause.** Only the first and last rows were read, and a cell of one file is never merged.

**Fix.** The sort columns are read whole. `tamp verify --contents` names files that were imported before.

**Cost.** An import fetches those columns.

**Test.** `TestInspectRefusesAFileWhoseMiddleIsOutOfOrder`.
