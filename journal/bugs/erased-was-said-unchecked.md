# A deletion was called erased while the store had its rows

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp table deletions` said *erased* and *gone*, and the row could be read from an old version in a bucket with versioning or object lock. In a plain bucket, the chain still had the request, and the key if it was a file's first or last.

**Cause.** An accepted delete was taken for an object that is gone, and only data files were counted.

**Fix.** From level 5 the catalog forgets the request, the chain is renewed, and the leader searches the store and asks the bucket. [The design](../erasure.md) has the options and the cost. Below level 5 no deletion is called erased.

**A rollback of the store.** The known issues said that a deletion stayed erased after one. It does not: it goes back to *done* once the rollback is noticed, and now waits for a new search too.

**An undone import.** The first fix searched only the table's own folder of import copies. A Hive import that was undone and repeated left its first copy under the old table's id, and the deletion was called erased.
The search now lists all of `ROOT-imports/`, and names another import's copy of any file whose rows the table has released (`TestRowsAreNotErasedWhileAnUndoneImportsCopyHasThem`).
It cannot tell whether another shard's table still uses that copy, so it names that too, and deletes nothing.

**Tests.** `TestAnErasedKeyIsInNoObjectOfTheStore`, `TestAnErasedKeyIsNotInTheChainOfTheTableThatItWasRestoredFrom`, `TestRowsAreNotErasedInABucketThatWillNotSayWhetherItHasVersioning`, `TestOnlyABucketThatNeverHadVersioningKeepsNothing` and `TestRowsAreNoLongerErasedOnceARollbackOfTheStoreIsNoticed`.
