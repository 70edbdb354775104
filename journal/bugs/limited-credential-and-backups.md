# A limited credential restored another team's table, and saw its formats

**Found** by a model that tried each credential on real processes. An admin limited to `ads/` restored `hr/salaries` under its own prefix. A writer's restore was denied only after it had marked the backup.
A limited credential also listed from backups, ran `tamp config`, and saw others' format names.

**Cause.** These commands work in the store, so the cluster saw only a table being created. `Confine` lists what to hide, and had missed a newer field.

**Fix.** A node's status says which credential asked. The one place that opens a cluster's backups denies a limited one, and restoring, exporting and deleting need an admin before they write a mark.
The cluster denies a limited credential a restore's table and a backup's listing. A test fills every text of a status, so a new field must be withheld or listed; another holds the lists of who may call what together.

**Limits, which break no promise.** Status still carries the settings, since every client needs the store's address and the delays. The store's keys are not limited. [The manual](../../docs/security.md#a-teams-own-tables) says both.

**Cost.** None. While a cluster still runs the last release, its nodes do not name the caller, so the commands cannot check.

**Tests.** `denied-backups.txtar`, `TestATeamNeitherReadsNorRestoresBackups`, `TestEveryTextOfAStatusIsWithheldOrKnownToNameNoTable`, `TestTheListsOfWhoMayCallAgree`.
