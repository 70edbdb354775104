# Erasure and restores ignored where a table came from

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was dropped and restored, and a user was deleted from the copy.

- The deletion was called erased while `tamp scan --backup` printed the user.
- A second restore brought the user back with no warning, if the copy had another name, or had been dropped for 20 minutes.

A model that read the code found that "erased" also ignored the uploads of writes that a takeover had left out.

**Cause.** A restore gives the same rows a new id, and no rule followed them there. The name stood in for descent, and only while the catalog remembered the successor.

**Fix.** Each shard lists its restored tables with their sources, which it reads from the restorer's name, so earlier programs' restores count too. A forgotten one stays listed, with its deletions, for as long as any backup from before. The door joins the shards' answers: up the line for "erased", and down it for a restore's warning. Dropped namesakes count both ways. A table's salvage list keeps its deletions from being erased, and afterwards so do the shard's uploads of earlier epochs.

| Not chosen | Why |
| --- | --- |
| A lineage in the spec | It would travel to other clusters, where ids mean nothing, and a repeated creation would differ. |
| Remembering the dropped successor itself | Its deadline would keep an idle shard ticking for a day. |

**Cost.** Listing a restored table's deletions reads its source's shard too, and a restore of a dropped table reads every shard. Other names need level 4. A cluster's restore and a clone read one shard at a time, so they also name the deletions of a copy whose source, in another shard, still exists.

**Test.** `TestADeletionFollowsATableThroughRestoresUnderAnyNames`, `TestAForgottenSuccessorsDeletionsAreNamedForAsLongAsTheBackup`, `TestRowsAreNotErasedWhileALostWritesUploadMayHaveThem`, `TestARestoreNamesADeletionThatWasCancelledPartWay`.
