# The store's replay could drop a confirmed put

**Found** by a model, by reading, and then shown in a unit test.

**Cause.** Records were replayed in the order of a map. A put of `a/b` that came before the delete of the object `a` found its way blocked, and was taken for a write that had failed.

**Fix.** Deletes are replayed first, and remove the folders that they empty.

**Test.** `TestReplayKeepsAPutWhoseNameADeleteFreed`.

**Left.** A delete is journalled only if the object is newer than the last checkpoint. On a file system that reorders a later sync before an unlink, a power cut could bring back an older `a` in the way of `a/b`. Tamp never gives an object a folder's name, and this was not reproduced.
