# An expiry that is interrupted in a full store is not finished

**Found** by a model, testing real programs. The [fix for an expired export that went in part](expired-export-that-went-in-part.md) caused it. The rest of it ended when [backups became tags](../backups-as-tags.md), and an expiry one entry in the log.

**How it showed.** The leader was killed between an expiry's two deletions, with no room for its record. The backup held its files, was not listed as missing, and could not be deleted.

**Cause.** An earlier release expired exported backups in the log too. So an expired backup with parts, no marks and no record may be an export that lost its marks.

**Fix, in part.** It is [listed and deleted through the cluster](parts-lost-in-a-full-store.md), also while the store is full. It still does not go by itself.

**Weighed, and not built.** Forgetting the hold before the parts go only narrows the gap. Freeing such a backup whenever the store is full brings back a loss of data. A new state in the log, for an expiry of an unclaimed backup, would work from level 2.

**Test.** `TestAFullStoreIsFreedByDeletingOrExpiringABackup` expires one across a power cut.
