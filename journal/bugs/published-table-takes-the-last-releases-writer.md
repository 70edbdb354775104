# A published table takes the last release's writer

**Found by** a model. dc786b82's `tamp put` stored a Brotli file in a published table, on which Trino then failed.

**Cause.** The newer rules for published files have no capability of their own, so `parquet+cells` passes.

**Not fixed.** It needs a new capability at level 4, declared by every writer and worker. That was not tried.

**Test.** `TestKnownBugAPublishedTableTakesAWriterOfTheLastRelease`.
