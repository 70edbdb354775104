# A copy of the bucket keeps released files (open)

**Found by** a model that tested the unchanged programs.

**How it showed.** An imported file was released and deleted between two copies of the bucket. After the move the new store had it, while its deletion was called erased.

**Cause.** A move counts only the objects under Tamp's root. Nothing lists a released path once it is deleted.

**No fix was tried.** One would keep every released path for good, and ask the new store for each. Tamp could only report those, since another program may have used the path again.

**Test.** `TestKnownBugACopyOfTheBucketKeepsAReleasedFileWhoseRowsAreCalledErased`.
