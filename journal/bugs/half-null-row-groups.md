# iceberg-go 0.7 skipped half-null row groups, and the refusal said how to get round it

**Found** by a model, by reading the code.

**Cause.** That reader compares a chunk's nulls with its other values, where it means all of them.

**Fix.** In a published table, both writers and merges leave out the statistics of such a chunk. The refusal no longer suggests another `User-Agent`.

**Still open.** Older files keep their counts, so the refusal stays. Release 0.8 is still untested, since one of its dependencies could not be had.

**Cost.** A writer of a published table decodes each footer that it has made. No reader skips such a chunk.

**Test.** `test_iceberg_go_is_refused_the_tables_that_it_would_misread`, and `test_known_bug_iceberg_go_under_another_name_skips_older_half_null_files`.
