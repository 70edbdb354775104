# *Erased* stayed after imported files were copied back

**Found by** a model that read the code.

**How it showed.** A released imported file, or an object of a dropped source, was copied back into the bucket. The deletion stayed erased until the next move, cold start or recovery.

**Cause.** The daily search listed only the table's own folders.

**Fix.** It also lists the table's copies, its imported folder, and the folders of its dropped sources and namesakes. [Three kinds of object](../searching-for-erased-rows.md#what-is-left) are still left out.

**Cost.** Those listings, once a day for each table that has an erased deletion. Each dropped source takes a log entry, and one more for each 1,000 objects in its imported folder.

**Test.** `TestAnOldFileThatIsCopiedBackOutsideTheTablesFolderIsFoundWithinADay`.
