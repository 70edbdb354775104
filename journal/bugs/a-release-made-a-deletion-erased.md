# A release of imported files made a deletion "erased" too soon

**Found by** a model that tested the unchanged programs.

**How it showed.** After `tamp unneeded release`, a deletion was called erased while the object with its rows waited out the delete delay, or a pause.

**Cause.** A release makes new garbage, past the last that the deletion waits for.

**Fix.** From level 4, a release moves that mark in the table's ended deletions. Each of them was waiting for the unneeded files until then.

**Cost.** None.

**Test.** `TestADeletionIsErasedOnlyOnceItsReleasedFilesAreGone`.
