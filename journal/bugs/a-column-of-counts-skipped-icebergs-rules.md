# A column of counts skipped a published table's rules

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp table downsample --count stats.count` added that column beside a struct `stats` with a field `count`. pyiceberg could then not load the table.

**Cause.** That path added a column without the checks that a declaration makes for a published table.

**Fix.** It makes the same checks.

**Cost.** None.

**Test.** `TestAPublishedTableGetsNoColumnOfCountsThatEnginesCannotLoad`.
