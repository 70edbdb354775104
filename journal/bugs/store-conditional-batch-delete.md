# A conditional delete in a batch ignored its condition

**Found** by a model, in a test of the real programs. `DeleteObjects` with an older ETag deleted the newer object.

**Cause.** Only single deletes looked for conditions. Neither kind looked at a version.

**Fix.** Both refuse a condition or a version.

**Test.** `TestAConditionInABatchOfDeletesIsRefused`.
