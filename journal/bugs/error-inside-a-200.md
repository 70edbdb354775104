# An error inside a PUT's 200 was taken for success

**Found** by a model, in a test of the real programs. A proxy answered one PUT so, and `tamp put` committed a file that did not exist.

**Cause.** The S3 client read no body from a PUT's answer, and asked for no ETag.

**Fix.** An error document is a refusal, and an answer without an ETag is a failure. Both are retried. Three fake servers in the tests now give an ETag, as real ones do.

**Test.** `TestAFailureInsideASuccessfulAnswerIsAFailure`, `TestAPutThatIsAnsweredWithNoETagIsNotStored`.
