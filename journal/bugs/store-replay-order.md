# The store's replay could drop a confirmed put

**Found** by a model, by reading, and then shown in a unit test.

**Cause.** Records were replayed in the order of a map. A put of `a/b` that came before the delete of the object `a` found its way blocked, and was taken for a write that had failed.

**Fix.** Deletes are replayed first, and remove the folders that they empty.

**Test.** `TestReplayKeepsAPutWhoseNameADeleteFreed`.

**A second cause.** A delete is journalled only if the object is newer than the last checkpoint. On a file system that puts a later sync before an unlink, a power cut could bring back an older `a` in the way of `a/b`, which was then lost.
So could a folder `a` in the way of an object. No real power cut has shown it, and Tamp never gives an object a folder's name.

**Its fix.** The store remembers the names that it has removed, until a checkpoint has synced them. A small put that needs an object's name for a folder, or the reverse, syncs its own file and folders before it is acknowledged.
A start on an existing bucket syncs the file system, since a killed store's removals are remembered nowhere. Neither the journal's format nor replay changed.

**Cost.** On Linux, one sync of the file system at a restart, and one every 30 s while there are only deletes. Memory for up to two checkpoints' deleted names, and a few look-ups for each small put. None of it was timed.

**Its tests.** `TestAPutSurvivesAPowerCutThatUndoesTheDeleteThatFreedItsName` undoes the delete unless the folder was synced. Its four cases with a clash failed before the fix. `TestDeletesAloneAreCheckpointed` guards the memory.
No test covers the sync at a start, or a put that overtakes a delete in flight.

**Not chosen.** Replay cannot remove what is in the way, which may be a confirmed object that won a race with the put. Journalling every delete would make deletes fill the journal on a full disk, where they must go on.
Such a record could also be replayed over a long upload that began before the delete and was confirmed after it.
