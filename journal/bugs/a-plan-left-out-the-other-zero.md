# An Iceberg plan left out a file of the other zero

**Found by** a model that tested the unchanged programs.

**How it showed.** A planned scan with `NOT IN (0.0, 1.0)` missed a file whose only value was -0.0. Without a plan, or after a merge, pyiceberg gave that row.

**Cause.** To Tamp's bounds the two zeros are equal, and to Iceberg they differ.

**Fix.** A plan ignores a zero in `!=` and `NOT IN`, and takes `<` and `>` of a zero as `<=` and `>=`.

**Cost.** None.

**Test.** `TestAFilterNeverChoosesFewerRowsThanItShould`.
