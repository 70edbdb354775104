# A table's restore missed a deletion that was made while it copied

**Found by** a model that read the code.

**How it showed.** The copy had the deleted rows, and the restore named no deletion to repeat.

**Cause.** It asked for the source's deletions only at its start, and an unfinished copy takes none.

**Fix.** It asks again at its end. If that fails, it counts as unfinished, and a repeat gives the list.

**Cost.** One more call.

**Test.** `TestARestoreNamesADeletionThatIsMadeWhileItCopies`.
