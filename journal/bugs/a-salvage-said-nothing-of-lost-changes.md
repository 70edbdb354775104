# A salvage said nothing of the changes that were no ingests

**Found by** a model, comparing the manual's promises.

**How it showed.** A takeover left out an acknowledged drop, deletion or setting, and `tamp salvage` said that there was nothing to salvage. The operator had to remember what to repeat.

**Cause.** A shard remembered only its unsettled ingests.

**Fix.** From level 4 it also keeps a description of each unsettled change to a table, the settings or the credentials, and a running hash of them. A takeover lists those that the adopted history lacks, and every salvage names them until they are repeated or given up.

At first any change with the same words counted as a repeat. A tester, also a model, showed that a new column then struck off a lost drop of another. Now only removals, pauses and plain settings do so, and a drop of columns names them (`TestALostChangeIsNotTakenForAnotherWithTheSameWords`).

It also named the drop of a table that the lost history had itself made, which could only be repeated on another of that name. Such a table is now left out (`TestASalvageStopsATableAtWhatItCannotCommitSafely`).

Repeating them unasked was rejected. A drop that was meant for the lost history's table would take the rows that the other history has acknowledged since.

**Cost.** Up to 8 KiB of hashes in each shard, and up to 4,096 descriptions while the store is down. Beyond that the salvage says only that there were more.

**Test.** `TestASalvageNamesEachLostChangeUntilItIsRepeatedOrGivenUp`.
