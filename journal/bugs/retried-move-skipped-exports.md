# A move that was retried left an export in the old store

**Found** by a model, reading the code, and shown in a test of real servers.

**How it showed.** A backup was exported during a move's last look, and the node died just after the move was decided. The client's retry succeeded, but the new store knew nothing of the export, and the old one had no note of the move.

**Cause.** Both are written after the decision. A retry found the address already changed, and did not know the old one. And the cluster went on confirming exports in the old store during the last look.

**Fix.** The settings keep the store that was left, so a retry, or the operator's next repeat, does both. While the fence stands, shard 0 leaves its older stamps, so no export is confirmed that the last look could miss, even if nobody retries.

**Cost.** A field in the settings, at level 2. One read for each stamp of shard 0. An export that meets a move's last look fails after its wait.

**Limit.** At level 1 there is neither.

**Test.** `TestAMoveThatIsRetriedCarriesAnExportFromItsLastLook`, `TestNoExportIsConfirmedDuringAMovesLastLook`.
