# An import of another Tamp table's folder doubled its rows

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp import --prefix` took a merge's inputs beside its output, so three rows became six.

**Cause.** The list of formats whose folders have dead files lacked Tamp itself.

**Fix.** A folder is refused if it has a file that is named as a table's own, or as an import's copy. A manifest can still name such files.

**Cost.** None.

**Test.** `TestAFolderOfAnotherTampTableIsRefused`.
