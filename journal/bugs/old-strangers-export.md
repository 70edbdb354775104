# An unrelated cluster's old export stopped a table's deleting, and its writes after a restore

**Found** by a model, in a test of the real programs. The fix for related clusters caused it.

**How it showed.** A retired cluster of the second release had exported a table of the same name and id under the same root. After the upgrade no file of the other cluster's table was deleted again, and after a restore it refused writes.

**Cause.** Earlier releases leave no origin, and a cluster without one counted as a relative that may have inherited any file.

**Fix.** A shard that first sees such a cluster's export works out whether they are related, and keeps the answer in the store. It goes by its own parent, by any backup that the other made or was restored from,
and by counting: if there are as many lineages without an origin as clusters without one, each is alone in its lineage.
If none of these decides, as for an old drill that was cleared away, the export holds only the files that existed at that meeting, and stops no writer. The message names the record to delete.

**Cost.** One more listing for each shard in 30 s. At most a few reads of backups for each old cluster, once.

**Tests.** `TestAnOldStrangersExportStopsNeitherDeletingNorWrites`, `TestAnOldDrillsExportHoldsNoLaterFileAndStopsNoWriter`.

**Rejected.** Taking a root with one lineage as proof of kinship: a new cluster may not have recorded its own yet, and would end a stranger's export.
