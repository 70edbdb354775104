# Rows were called erased beside a lost commit's file

**Found by** a model that tested the unchanged programs.

**How it showed.** A restore lost an acknowledged put, which its writer replayed. A later deletion was called erased, while the first upload had the whole row. So it was after a takeover that lost a merge, and after a restore in a copy of the bucket.

**Cause.** No sweep takes an earlier epoch's upload, but erasure waited for those only after a salvage in that table, or a move.

**Fix.** No deletion of a shard is called erased while it has such uploads, or has yet to count them. The table's mark of a salvage is gone.

**Cost.** Nothing tells a lost commit's file from an abandoned upload. So after a recovery or a power cut of all members, erasure usually waits for `tamp salvage --remove-uploads`, in every table of the shard.

**Test.** `TestRowsAreNotErasedWhileAnUnlistedLostCommitsFileMayHaveThem`.
