# *Erased* stayed after an old file was copied back into the store

**Found** by a model.

**How it showed.** Nothing noticed it before the next move, cold start or recovery.

**Cause.** A clean search was never repeated.

**Fix.** The leader repeats it once a day for the cluster's own folders. Imported folders are left out, since a file that is released after the erasure would look like one that had the rows.

**Test.** `TestAnOldFileThatIsCopiedBackIsFoundWithinADay`.

**Cost.** A daily listing of each table that has an erased deletion.
