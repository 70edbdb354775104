# A writer shut out a lost import

**Found by** a model that read the code.

**How it showed.** In a test of real processes, a takeover left out an import. The table took a write, and would then have refused the import for good.

**Cause.** The takeover listed only the ingests that it left out.

**Fix.** From level 4 it gives an unfinished import to each table of which the lost history had imported more. That is what a takeover leaves anyway if the store has half an import. Any import that adds a run takes its place, and a manifest with only the spec gives it up.

**Cost.** Until then the table takes no read or write.

**The rest.** After a restore, nothing that is left knows of the import. And if a takeover loses the table too, a writer can make it anew. So an import's last request is now answered only once the store has it, and no recovery from the head loses one that was confirmed.
That costs one link for each table, which tables that are imported together share, and an import cannot end while the store is down. Going back to an earlier backup still forgets later imports, as it is asked to.

**Test.** `TestAWriterDoesNotShutOutTheRepeatOfAnImportThatATakeoverLost` and `TestARestoreLosesNoImportThatWasConfirmed`.
