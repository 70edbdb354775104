# A write committed part-way through an import, and stranded it

**Found by** four models, which tested the core, the clients, backups and the guards on real processes.

**How it showed.** An ingest that was open before an import of several transactions committed between two of them. The rest of the import was then refused, and so was its undo.

**Cause.** A new lease and a block's token were checked against `importing`, and a commit only against `exported`.

**Fix.** From level 2 a commit that would add or mend a run asks the same question as a new lease, and is late during an import.
A table that is already stranded takes writers again after an import of only its spec.

**Cost.** None.

**Test.** `TestScripts/stale-ingests.txt`.
