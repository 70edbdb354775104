# Python could not write to a table with an ENUM column

**Found by** a model that tested the unchanged programs.

**How it showed.** After the import of parquet-avro's files, Python could neither append nor replace, even with a snapshot's own rows.

**Cause.** Arrow has no `ENUM`, and nothing converted to an annotation that Arrow lacks.

**Fix.** Text or bytes convert to an `ENUM`, and Arrow's rows likewise to `BSON`, an `INTERVAL` or a time in UTC. Python writes the annotation into the footer, and refuses an `ENUM` that is not UTF-8. Parquet's own `GEOMETRY`, `GEOGRAPHY` and `VARIANT` are still written only by `tamp put` and Go.

**Cost.** None.

**Test.** `test_a_snapshots_rows_can_be_written_back_with_annotations_that_arrow_lacks`.
