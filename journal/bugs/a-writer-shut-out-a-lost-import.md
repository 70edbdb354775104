# A writer shut out a lost import (partly open)

**Found by** a model that read the code.

**How it showed.** In a test of real processes, a takeover left out an import. The table took a write, and would then have refused the import for good.

**Cause.** The takeover listed only the ingests that it left out.

**Fix.** From level 4 it gives an unfinished import to each table of which the lost history had imported more. That is what a takeover leaves anyway if the store has half an import. Any import that adds a run takes its place, and a manifest with only the spec gives it up.

**Cost.** Until then the table takes no read or write.

**Still open.** After a restore, nothing that is left knows of the import. And if a takeover loses the table too, a writer can make it anew. The repeat is then refused, and its objects can go into a new table.
Answering an import only once the store has it would end the first, and make every import wait for a link. That was built, and undone. A bare import took 110 ms in place of 16, and none could end while the coordinators lacked the store, which broke promise 1 and `TestEngineMovesInAndOut`.

**Test.** `TestAWriterDoesNotShutOutTheRepeatOfAnImportThatATakeoverLost` and `TestKnownBugAWriterShutsOutTheRepeatOfAnImportThatARestoreLost`.
