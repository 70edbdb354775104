# A rebuild could not repeat two deletions of one job

**Found by** a model. If a key was written between the two, the rebuild failed, though the store had every input.

**Cause.** Each try let all the named deletions cover the same inputs.

**Fix.** Each deletion covers the inputs that the job's record gives for it. For a record from before level 6, the rebuild tries the ways in which each may have covered more than the one before.

**Tests.** `TestARebuildRepeatsTwoDeletionsOfOneJobEachOnItsOwnInputs`.

**Cost.** None.
