# What an override forgot was never deleted

**Found** by a model, reading the journal, and shown in tests of the chores. Half of it is still open.

**How it showed.** A backup from the history that an override lost never expired, and held its files. Uploads that were not committed before the override stayed for ever.

**Cause.** The catalog has no hold for such a backup, so it looked like one that an operator had put back. The sweep takes only the present incarnation's tokens.

**Fix, for backups.** Before its first stamp, an overridden shard 0 leaves a note of each backup that is newer than any it knows, up to the number that are kept. Such a backup expires once that many later ones exist, unless it is exported or restored.
The note goes with it, so one that is then put back stays. Backups that an earlier release's override forgot have no note: remove them with `tamp backup delete`.

**Why the uploads stay.** The plan was to record, at the override, which tokens were closed, and sweep those. But an override takes a log with its uncommitted tail. A deposed leader's tail may end a lease whose result the majority
committed and acknowledged, so "closed" proves nothing, and the object may be the only copy of those rows. The catalog cannot see where the committed entries ended. Nothing was built.

**Cost.** One more listing in 30 s, in a cluster that was ever overridden or restored.

**Tests.** `TestABackupThatAnOverrideForgotExpires`. `TestAnUploadFromBeforeAnOverrideIsDeleted` shows what is left.
