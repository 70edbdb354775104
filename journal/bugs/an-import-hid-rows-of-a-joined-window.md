# An import hid newer rows of a joined window

**Found by** a model that tested the unchanged programs.

**How it showed.** A newest-wins table was filled from a folder, and its hours were joined into days. A folder of older files with the same keys was then imported with no refusal, and the old values won.

**Cause.** The import looked for files with the same keys in each new file's own window, and the table's files were by then in the day's cell.

**Fix.** Both sides go through the table's joining, as of the very listing that they are compared in.

**Cost.** None.

**Test.** `TestAFolderIsComparedWithTheJoinedCellThatHasItsWindow`.
