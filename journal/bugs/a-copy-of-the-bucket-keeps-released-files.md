# A copy of the bucket kept released files

**Found by** a model that tested the unchanged programs.

**How it showed.** An imported file was released and deleted between two copies of the bucket. After the move the new store had it, while its deletion was called erased.

**Cause.** A move counts only the objects under Tamp's root. Nothing lists a released path once it is deleted.

**Fix.** From level 5 a table notes the folder of its imports. Before a deletion is called erased, and again after a move, the leader lists that folder and looks each object up in the ledger of imported paths. It only names what it finds, since another program may have used the path again. [The design](../erasure.md) has the other options.

**Cost.** A listing of that folder for each search. For a table that imported below level 5, it is a listing of the whole bucket, made only if the store has moved or gone back.

**Test.** `TestRowsAreNotErasedWhileACopyOfTheBucketKeepsAReleasedFile`.
