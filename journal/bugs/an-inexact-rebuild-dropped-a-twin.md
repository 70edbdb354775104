# An inexact rebuild dropped a row that an unrelated file had too

**Found by** a model. A row was written twice, and both copies survived, but after `--accept-data-loss` the table had one. No release had this.

**Cause.** The rebuild takes the rows of the lost file's siblings out of its result. Once a sibling had been merged onward or rebuilt, it took out the equal rows of every file that shared the key.

**Fix.** Only a merge's own outputs are subtracted. The trace now names them, live or not, with each copy that has taken the place of one. If one is gone and a later file has an equal row, the rebuild refuses. See [the design](../rebuilding-with-a-loss.md).

**Tests.** `TestAnInexactRebuildKeepsARowThatAnUnrelatedFileHasTooOnceASiblingIsReplaced`, which was an expected failure.

**Cost.** A refusal where the rebuild used to guess.
