# *Erased* was said beside a late replay of the rows

**Found by** a model that read the code.

**How it showed.** A writer restarted after a deletion was erased, and sent an old batch with the deleted rows again. The commit was refused, but the upload stayed in a pack for as long as the pack's other files, and the deletion was still called erased.

**Cause.** The search looked only at uploads from before the purge.

**Fix.** From level 6, each of a producer's remembered commits notes the table's latest deletion. A replay takes *erased* back from the deletions that came after its original, or from all if that is forgotten. To take it back at every replay would have let a writer that restarts daily keep all deletions from being erased.

The first try only repeated the search. The test, which reads every byte of the store, then found the value in the chain: the replay's commit has its files' first and last keys, even if it is a plain duplicate. So the deletion is now purged again too.

**Cost.** Four or five bytes for each remembered commit, in tables that have had a deletion. Such a replay puts *erased* off by a round of backups and a delete delay, and by the life of its pack.

**Test.** `TestALateReplayInAPackTakesErasedBackUntilThePackHasGone`, `TestALatePlainReplayTakesErasedBackUntilItIsSwept` and `TestAReplayOfALaterCommitLeavesADeletionErased`.
