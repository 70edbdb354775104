# A moved store kept erased rows

**Found by** a model that tested the unchanged programs.

**How it showed.** A file was deleted between two copies of the bucket. After the move it stayed in the new store, while its deletion was called erased.

**Cause.** It was from before a cold start, and no sweep takes such uploads. They were counted only once in each epoch.

**Fix.** From level 4 a move has them counted again. Until a count finds none, no deletion of that shard is called erased.

**Cost.** Removing them takes an operator. A later file is an ordinary orphan, and "erased" does not wait for its sweep.

**Test.** `TestRowsAreNotErasedWhileTheCopyOfABucketHasTheirFile`.
