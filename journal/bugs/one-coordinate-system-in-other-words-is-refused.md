# A file with the same coordinate system in other words is refused (open)

**Found by** a model that tried to break recent fixes, on real processes.

**How it showed.** geopandas 1.2 words `crs=4326` differently after a call of `to_epsg()`, and `tamp put` refused the second file. Nothing is lost or read wrongly.

**Cause.** A column's mark has the system's code, but also the whole text of the `geoarrow.wkb` extension's metadata.

**Still open.** No fix was tried. Marks are stored, and Go and Python both make them, so their text cannot change. Long ones end in a hash, so the code cannot be taken from them either.

**Test.** `test_a_coordinate_system_is_accepted_in_other_words`, an expected failure.
