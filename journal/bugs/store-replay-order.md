# The store's replay could drop a confirmed put

**Found** by a model, by reading, and then shown in a unit test.

**Cause.** Records were replayed in the order of a map. A put of `a/b` that came before the delete of the object `a` found its way blocked, and was taken for a write that had failed.

**Fix.** Deletes are replayed first, and remove the folders that they empty.

**Test.** `TestReplayKeepsAPutWhoseNameADeleteFreed`.

**Still open.** A delete is journalled only if the object is newer than the last checkpoint. On a file system that puts a later sync before an unlink, a power cut could bring back an older `a` in the way of `a/b`, which is then lost.
`TestAPutSurvivesAPowerCutThatUndoesTheDeleteThatFreedItsName` lays the files out so. No real power cut has shown it, and Tamp never gives an object a folder's name.

**Not chosen.** Replay cannot remove what is in the way, which may be a confirmed object that won a race with the put. Journalling every delete would make deletes fill the journal on a full disk, where they must go on.
