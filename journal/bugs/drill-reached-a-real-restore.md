# A drill's revocations and exports reached a real restore

**Found** by a model, in a test of the real programs. The fix for related clusters caused it.

**How it showed.** A drill revoked the old credentials, exported a table and was cleared away. A restore of a later backup then locked out every client, and the table refused writes.

**Cause.** A restore took over the records of every relative.

**Fix.** A restored shard's origin names the newest backup that the root had when it began. A restore leaves out a relative that began before its backup was made, if no backup in the store is that relative's or is marked as its source.
The parent went on beside such a cluster, and an operator has cleared it away. The files of its exports are still held.

**Cost.** One listing of the backups for each restored shard. A restore of a backup from before the drill still takes the drill's records, since it cannot be told from a real restore that was lost.

**Test.** `TestOnlyADrillThatWasClearedAwayIsLeftOutOfARestore`.

**Rejected.** Either condition alone. The first forgets a real cluster's revocations if its parent lingered and made a backup. The second forgets them if it was lost before its own first backup.
