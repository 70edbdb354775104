# A retry after the verdict memory does not learn its outcome (open)

**Found** by a model that compared guarantee 6, "a retry hears the truth at any age", with the verdict "too old to know".

**Cause.** A shard forgets a closed token after the verdict memory, by default ten minutes. The answer is never false: every client calls it an unknown outcome, and nothing applies twice.

**No fix keeps memory bounded.** Each token may have committed or not, whatever the others did, and merges erase that from the table. So a definite answer at any age takes at least a bit for each token ever issued.
It also takes the result's fingerprint, since "already committed" would lose the rows of another result under that token. At 16 bytes and 500 jobs/s, that is 250 GB a year. A longer default only moves the age.
And after a recovery, no record could say what the lost history did.

**What a writer can do.** One that gave a producer and a sequence begins another ingest and sends them again. That adds the rows only if they are missing, at any age: `TestAReplayIsADuplicateLongAfterItsFilesAreGone`.

**Test.** `TestKnownBugARetryAfterTheVerdictMemoryDoesNotLearnItsOutcome` is expected to fail.
