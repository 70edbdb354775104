# The undo of an import discarded an open deletion

**Found by** a model that tested the unchanged programs.

**How it showed.** A deletion waited, since an import pauses merging. The import was undone and made again, and the row stayed for good.

**Cause.** The undo asked only whether the table's files had changed.

**Fix.** It is refused while a deletion is open.

**Cost.** The operator must cancel that first.

**Test.** `TestAnUndoDoesNotDiscardAnOpenDeletion`.
