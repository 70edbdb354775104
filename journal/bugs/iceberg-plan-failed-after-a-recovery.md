# A planned scan failed after a recovery

**Found** by a model, in a test of the real programs.

**How it showed.** pyiceberg loaded a table, the cluster was restored, and its scan with `rest-scan-planning-enabled` heard that there was no such snapshot.

**Cause.** A plan looked only in the folder of the table's present incarnation.

**Fix.** It then looks in the others. Another table may have had that id, so a manifest list now names its table. The columns may differ too, so such a plan leaves the filter to the engine.

**Cost.** A plan of an unknown snapshot lists the store, once for each incarnation.

**Test.** `TestAPlanFindsOnlyItsOwnTablesSnapshotOfAnEarlierIncarnation`.
