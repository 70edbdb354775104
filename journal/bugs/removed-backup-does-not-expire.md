# A backup that a lifecycle rule removes does not expire

**Found** by a model, testing real programs. It is the price of [not taking absence for deletion](absent-backup-taken-for-deleted.md), and was left open on purpose.

**Why it must stay.** Take two histories. In both, backup B is removed from the store, and later backups push it past the count. In one, B was exported just before it went, by an earlier release's `tamp export --backup`, which writes only a mark in B's folder and tells no cluster.
The store and every log are then the same in both. Freeing B's files is right in one, and loses a manifest's rows in the other.

This release's export also [leaves notes outside the folder](export-known-only-in-its-backup.md), so it was tempting to expire a missing backup that has none. But the lack of a note proves nothing. Besides the case above, a restore and a table's restore mark only the folder, and a rule that removes by age takes the notes too, if the cluster is stopped for that long.
Logging exports in the catalog fails likewise: an export and a restore must work with no cluster.

**What it costs.** Space, until an operator acts. The leader warns, `tamp backup list` shows the backup as missing, even in a full store, and `tamp backup delete ID --yes` frees its files.

**Fix.** That last argument was wrong. Once the log is in the store, a command with no cluster can [add an entry to it](../backups-as-tags.md). So the register knows every export, and any other missing backup expires.

**Test.** `TestABackupThatALifecycleRuleRemovesExpires`.
