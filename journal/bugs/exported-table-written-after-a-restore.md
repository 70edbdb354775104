# An exported table took writes just after a restore or an override

**Found** by a model, with a writer that kept retrying on real processes.

**How it showed.** Some writes were acknowledged, which the importing cluster never saw. With the store silent, the table could also be resumed and dropped.

**Cause.** The export's mark came back with the shard's first stamp, and the shard served before that.

**Fix.** Until then the leader throttles new ingests, blocks of tokens, imports, and resuming deleting. The loss of history has closed every lease, so nothing else can write. No entry is applied differently.

**Cost.** After a restore or an override, writes wait for a few requests to the store, and for as long as it is down or wrong. A running cluster never waits.

**Test.** `TestAnExportedTableTakesNoWriteBeforeARestoreHasReadTheExports`. The simulator's operator now retries an import that is throttled after an override, as the client does.
