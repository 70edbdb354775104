# iceberg-go 0.7 skipped half-null row groups, and the refusal said how to get round it

**Found** by a model, by reading the code.

**Cause.** That reader compares a chunk's nulls with its other values, where it means all of them.

**Fix.** In a published table, both writers and merges leave out the statistics of such a chunk. Publishing has older files with such a chunk rewritten. At first it failed if an earlier release's worker kept the counts, so now those stay, as do a paused table's. The refusal no longer suggests another `User-Agent`.

A file that a Go program writes by itself keeps its counts too, since to refuse it would fail sound writes by chance. Engines get [a stand-in](../stand-ins.md) for each file that is left.

**Still open.** A large table gets no stand-ins, so the refusal of that reader stays. Release 0.8 is still untested, since one of its dependencies could not be had.

**Cost.** A writer of a published table decodes each footer that it has made. No reader skips such a chunk.

**Test.** `test_iceberg_go_is_refused_the_tables_that_it_would_misread`, `test_older_half_null_files_are_read_rightly`, `TestEnginesGetASoundCopyOfAWritersOwnHalfNullFile`.
