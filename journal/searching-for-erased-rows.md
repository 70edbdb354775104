# Searching for erased rows

**The problem.** *Erased* was false in ten ways, after two rounds of fixes. Each time the search had listed only the places where it expected something, and taken the catalog's counts for the rest.

**The rule now.** The search lists every place where Tamp or its clients can have written for the table, with the uploads in parts. An object holds the deletion unless the catalog shows that it cannot have the rows.

| Place | An object is cleared if |
| --- | --- |
| The table's folder, in every incarnation | The table knows it, or its token is of this incarnation and later than the purge |
| The shard's packs | All its files committed after the deletion, or it is later than the purge |
| Editions | It is another table's, or its edition is of this incarnation and later than the deletion |
| The table's copies for imports | The table has a file with the same original |
| Dropped sources and namesakes | Never |
| The imported folder | The ledger does not have it, or the table still knows it |

**Options.**

- *Read the objects, and look for the value.* Not built. The catalog must forget the value before the search, and a condition such as `age > 90` has none.
- *Note the last edition in the leader's memory,* which needs no level. It is kept for deletions from before level 6. Alone it fails: a load may last ten days, and each new leader would begin the wait again.
- *Forget the imported folder, and list the whole bucket.* Rejected, since a shared bucket may have billions of objects. Hashes of the names keep the search narrow.
- *Repeat the whole search daily.* It would take *erased* back whenever an operator released a later imported file and kept its original. So the daily search covers the cluster's own folders, those of dropped tables, and the imported files that Tamp itself has deleted.

**The test** plants a value in each way that was known, applies a fault, and deletes the value. It then does only what the deletion tells an operator to do. At *erased* it searches every byte of the store, and it fails if *erased* does not come.
Its first run found [an eleventh way](bugs/erased-beside-its-own-request.md). It has no workers, so it says nothing of what a rewrite leaves in a file.

## What is left

**An upload whose commit never comes.** [A replay](bugs/erased-beside-a-late-replay.md) takes *erased* back when its commit arrives under an open lease. If its writer dies first, nothing says which batch the upload has, and the catalog has forgotten the value that it could look for. To count every uncommitted file would take *erased* back from all deletions whenever any writer of the shard crashed.

**Objects that are copied back.** No search sees a copy before it is repeated. The daily one leaves out three kinds. An original may belong to a file that was released after the erasure, and never had the rows. Imports from several top folders would need a daily listing of the whole bucket for each table. And a dropped source's packs cannot be told from those of tables that its shard forgot later.
