# geopandas could not read a merge of files whose geometries were all missing

**Found by** a model that tried to break recent fixes, on real processes.

**How it showed.** geopandas 0.14 gives such a column the type NULL, and describes it in `geo`. It read each input, and raised on their merge.

**Cause.** The [fix for a geometry beside nulls](geometry-beside-nulls-was-quarantined.md) ignored the descriptions of columns of that type, even if no other was left.

**Fix.** They are kept if the column has that type in every input.

**Test.** `test_a_geometry_that_is_null_in_every_file_stays_described`.

**Still open.** A model that tried the fix found that null geometries beside plain WKB or WKT, which no file describes, still lose their description while `primary_column` names them. 5179be2 does the same.
Keeping it was not tried: it would call bytes geometries that their writer did not. `test_a_null_geometry_stays_described_beside_plain_bytes`.
