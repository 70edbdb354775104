# One malformed part failed a whole flush

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A sequence of -1 refused the appends to other tables too.

**Cause.** All parts share one request, which the node could not parse.

**Fix.** Each part is checked and converted by itself.

**Cost.** None.

**Test.** `test_a_malformed_part_fails_alone`.

**A second try.** A model then sank a flush with a polars `Categorical`, whose values are views that pyarrow cannot write. They are now converted (`test_a_polars_frame_with_categories_is_stored`),
and an exception of any kind fails only its part (`test_a_part_that_fails_in_any_way_fails_alone`).
