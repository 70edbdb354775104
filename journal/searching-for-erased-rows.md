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
- *Repeat the whole search daily.* It would take *erased* back whenever an operator released a later imported file and kept its original. So the daily search covers only the cluster's own folders.

**The test** plants a value in each way that was known, applies a fault, and deletes the value. It then does only what the deletion tells an operator to do. At *erased* it searches every byte of the store, and it fails if *erased* does not come.
Its first run found [an eleventh way](bugs/erased-beside-its-own-request.md). It has no workers, so it says nothing of what a rewrite leaves in a file.

## What is left

**A replay in a pack.** A writer may replay a commit with the deleted rows after the purge. Its file is refused, and stays in its pack while the other files do. Three cures were thought through, and none was built:

- Taking *erased* back at every refused replay would do so whenever a writer of the table restarts. Each such pack lasts for a round of backups, so a writer that restarts daily would keep every deletion from being erased.
- Letting the search count any pack with an uncommitted file has the same fault.
- The right test is whether the replayed commit is older than the deletion. A producer's record has no version or time of its commits, so that needs a new field in it.
