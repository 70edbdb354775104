# At level 1, a resent duplicate was late

**Found by** a model that tested the new programs, with the upgrade unfinished, over HTTP.

**How it showed.** A replay heard *duplicate*, and the very same request then heard *late*.

**Cause.** A closed token now answers only for the result that closed it, and level 1 stores no fingerprint of a duplicate.

**Fix.** Such a resend is compared with its producer's commits again. Any other result under the token is still late.

**Rejected.** Saying *duplicate* to all of them, as the second release did: that loses the rows of a later sequence under the same token.

**Cost.** A result with no rows, whose token is not from a block, names no table, so each of the shard's is tried.

**Test.** `TestAResentDuplicateOfLevel1IsADuplicate`.
