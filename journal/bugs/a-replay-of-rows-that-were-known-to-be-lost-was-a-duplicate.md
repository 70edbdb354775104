# A replay of rows that were known to be lost was a duplicate

**Found by** a model. The store lost a writer's file, `tamp table rebuild` named it as lost, and the producer replayed. The replay heard *duplicate*, which means that its rows are saved, while the table could not be read.

**Cause.** The catalog heard of lost files only from a recovery. A rebuild runs on the operator's machine, and told it nothing. The catalog did know of quarantined files, and did not look at those.

**Fix.** From level 6 a rebuild reports the files that it leaves, and [one file of the catalog](../../internal/core/catalog/lostfiles.go) says which live files are known to be lost. A replay with just the rows of a reported file takes its place. One whose keys overlap a reported or quarantined file hears *sequence used*.

The first idea was to add these files to those that a recovery gave up. That record is also the operator's consent: a later recovery would have gone on without the files, and asked nothing. And its chore drops each file that is in the store with the right size, as a damaged one is. So the reports have a record of their own.

**Tests.** `TestAReplayTakesThePlaceOfAFileThatARebuildFoundLostOrDamaged`, `TestAReplayIsNoDuplicateWhileTheMergeOfItsRowsIsKnownToBeLost`, and the catalog's script `replays-of-lost.txt`. The history checker now allows *sequence used* beside a file that a worker has blamed, if their keys overlap and no job has since merged it. At first it allowed that in the whole cell and for good, which a second model found too wide.

**Cost.** One more command for each rebuild. While a shard has such a file, its producers' commits miss the shortcut past the look-ahead, and a replay reads its cells. If a file is put back by hand, replays that overlap it hear *sequence used* until it is merged or the rebuild is repeated.
