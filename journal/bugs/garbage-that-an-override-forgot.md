# What an override forgot was never deleted

**Found** by a model, reading the journal, and shown in tests of the chores. Half of it is still open.

**How it showed.** A backup from the history that an override lost never expired, and held its files. Uploads that were not committed before the override stayed for ever.

**Cause.** The catalog has no hold for such a backup, so it looked like one that an operator had put back. The sweep takes only the present incarnation's tokens.

**Fix, for backups.** Before its first stamp, an overridden shard 0 leaves a note of each backup that is newer than any it knows, up to the number that are kept. Such a backup expires once that many later ones exist, unless it is exported or restored.
The note goes with it, so one that is then put back stays. Backups that an earlier release's override forgot have no note: remove them with `tamp backup delete`.

**Why the uploads stay.** Let U be an upload whose lease is open, or not yet issued, in the log that survives. In one history its writer gave up. In another it committed and was acknowledged, on the members that are lost. The surviving disks and the store are the same in both, and in the second U is the only copy of those rows. So it must stay in both, and the same holds after a restore.

Nor is a closed lease proof. An override takes a log with its uncommitted tail, and a deposed leader's tail may end a lease whose result the majority committed. Only a lease that closed in the committed part is safe, and the catalog cannot see where that ended.
Telling it would gain little, since the sweep takes such uploads within about a second while the cluster runs, and a mistake there would lose rows. Nothing was built.

**Cost.** One more listing in 30 s, in a cluster that was ever overridden or restored.

**Tests.** `TestABackupThatAnOverrideForgotExpires`. The uploads that were left are now [counted, and removed when an operator asks](../clones-and-salvage.md#uploads-of-earlier-epochs).
