# A reading from before files were held freed them

**Found** by a model, on real processes.

**How it showed.** A backup named the outputs of two merges, and their rows were dropped. The store lost the first output, and later the second. The second merge's inputs were held, and deleted five seconds later. The backup's rows were then nowhere.

**Cause.** The retry of the first merge's inputs had read both outputs, and remembered for ten minutes that the second was sound. That counted for any removal which was waiting by then, though this one had since been held for that very file. The memory of sound heirs had the same flaw.

**Fix.** In a retry, earlier readings can only keep files. If any removal seems free, the round is checked again with no memory.

**Test.** `TestAReadingFromBeforeFilesWereHeldDoesNotFreeThem`.

**Cost.** A retry that frees files reads twice. So does each retry of files that the store refuses to delete, if they rest on heirs or on a backup's files.
