# The simulator looked for erased files in a store that was lost

**Found by** a model, in seed 301100005 of `TestDeletions` at e10f8528.

**How it showed.** A deletion was called erased while a file with its rows was said to be in the store.

**Cause.** The store had been swapped for an empty one. The collector deleted the file there, and the check looked in the store that was away. Tamp's answer was true of the only store that it could reach.

**Fix.** The check leaves out a file only if the collector asked to delete that very file while the store lacked it.

**What that means for users.** A store that is put back, or rolled back, brings back whatever it held. Such files are uploads of an earlier epoch, which `tamp salvage --remove-uploads` deletes.

**Test.** With only this change on that commit, the seed passes.
