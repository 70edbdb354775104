# One malformed part failed a whole flush

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A sequence of -1 refused the appends to other tables too.

**Cause.** All parts share one request, which the node could not parse.

**Fix.** Each part is checked and converted by itself.

**Cost.** None.

**Test.** `test_a_malformed_part_fails_alone`.
