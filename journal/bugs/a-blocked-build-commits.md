# A blocked build's result could commit

**Found by** a model that read the journal. A script of the catalog then showed it.

**Cause.** The block and the cancelling of the build's jobs are two steps, and only a grant looked at the block.

**Fix.** From level 2 the result of a blocked build's attempt is late, and its job waits for another worker.

**Cost.** None.

**Test.** `TestScripts/blocked.txt`.
