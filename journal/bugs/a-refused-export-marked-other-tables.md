# A refused export marked its other tables

**Found by** a model that tested the unchanged programs.

**How it showed.** One of seven tables had an open deletion. The command said that nothing was exported, and the other six refused writes.

**Cause.** Only the pause was checked before the marks.

**Fix.** Open deletions, unfinished tables and the credential's scope are checked first too. A failure after that says that marks may remain, and how to end them. They are not taken back, since another export may count on them.

**Cost.** One more call.

**Test.** `TestAnExportThatAnOpenDeletionRefusesMarksNoTable`.
