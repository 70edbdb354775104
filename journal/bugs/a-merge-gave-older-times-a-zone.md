# A merge gave older times a zone, and made numbers of bytes

**Found by** a model that tested the unchanged programs.

**How it showed.** DuckDB and polars read a column with only `TIMESTAMP_MILLIS` as times with no zone, and its merge as instants. In New York, 5 of a day's 24 rows moved to the day before. Likewise polars read `FLOAT16` with no Arrow schema as bytes, and its merge as numbers.

**Cause.** A merge wrote a logical type and an Arrow type for every column. It kept a reader's other view only for JSON.

**Fix.** That guard is now a *habit* of any leaf: read as bytes, only the older annotation, or no zone for polars. Inputs that share one keep it in the output. A file whose habit differs from its neighbours' stays unmerged, and status names it.

**Cost.** Such imported files do not merge with newly written ones until their cell is replaced.

**Test.** `test_merges_keep_the_types_that_readers_saw`.
