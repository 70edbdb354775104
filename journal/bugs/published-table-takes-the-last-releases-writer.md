# A published table takes the last release's writer

**Found by** a model. dc786b82's `tamp put` stored a Brotli file in a published table, on which Trino then failed.

**Cause.** The newer rules for published files have no capability of their own, so `parquet+cells` passes.

**Fix.** A table that is published at level 4 needs `parquet+engines` of its writers. Python declares it, and so does a Go client that has `parquet.TiedCells`.
Asking it of every published table would stop each running writer of the last release at `tamp upgrade finish`, though nearly all write sound files.

**Cost.** A table that was published earlier takes those writers until it is published anew. Engines get [stand-ins](../stand-ins.md) for their odd files, unless the table is large. The last release's workers still merge both kinds.

**Test.** `TestATableThatIsPublishedAtLevel4TakesNoWriterOfTheLastRelease`.
