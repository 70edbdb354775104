# An unsorted table refused an inexact rebuild

**Found by** a model. `--accept-data-loss` was refused if the cell had any other file. No release had this.

**Cause.** A file that shares a key with another may have been cut from the same rows, so an inexact result could repeat some. In an unsorted table, all files have the empty key.

**Fix.** The refusal holds only if a merge behind the file had several outputs, or is from before level 5 and so does not say. [A later fix](an-inexact-rebuild-was-refused-for-shared-keys.md) lifted it for those too.

**Test.** `TestConsentKeepsTheSurvivingRowsOfAnUnsortedTableThatHasAnotherFile`.
